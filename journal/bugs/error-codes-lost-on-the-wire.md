# Four error codes arrived as `kInternal`

- **Found by** a reviewer of the code (a model).
- **Symptom.** A caller got `kInternal` for each of the four codes that follow it.
- **Cause.** The frame decoder took `kInternal` for the last code.
- **Fix.** It passes every code through.
- **Test.** `WireFormatTest.EveryErrorCodeIsPreserved`.
