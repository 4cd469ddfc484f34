# libdcfs conflicted with an application's Protobuf

- **Found by** the client tester (a model).
- **Symptom.** After `ShutdownProtobufLibrary()`, the process got `SIGSEGV` and lost its buffered writes. An application with its own `proto/metadata.proto` aborted before `main`.
- **Cause.** libdcfs links the shared libprotobuf, whose descriptor pool is global. A private copy was tried: Debian's static library is not position-independent (`R_X86_64_TPOFF32`).
- **Fix.** libdcfs registers a shutdown handler that commits and disconnects as `exit` does. `OnShutdownRun` is internal to Protobuf, but its generated code uses it.
  The schemas are registered as `dcfs/proto/*.proto`. Type names and wire messages are unchanged.
  libdcfs now [registers none](second-copy-of-library-aborts.md).
- **Test.** `test_the_shutdown_of_protobuf_commits_open_files`, `test_an_application_can_have_its_own_schema_of_the_same_name`.
