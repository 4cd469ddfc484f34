# A normal exit left zip archives and some compressed files incomplete (L143)

- **Found by** a tester (a model).
- **Symptom.** A `ZipFile`, or a file from `fsspec.open(compression="zip")` or `"zstd"`, was open when a worker returned. It had no central directory or was empty, without a message. A transaction committed such a file over the previous version.
- **Cause.** The search for wrappers found only subclasses of `IOBase` that have one of five attributes.
- **Fix.** It also finds `ZipFile`, its members, `TarFile`, and each `OpenFile` of fsspec that has a compression. A transaction keeps the `OpenFile` that has opened each of its files.
- **Regressions**, found by a tester (a model). A text file above such a compressor was flushed after that had been closed. The layers are now ordered by all their references, not by the depth of one.
- **Cost.** A finalizer can no longer add a member to an archive that is open at the exit. It gets `ValueError`.
- **Remains.** The writer of the package `zstandard` shows neither the garbage collector nor any attribute its file. So outside a transaction it is found only through its `OpenFile`, if the program has kept that, or through `fs.open`.
- **Tests.** `test_exit_completes_text_files_and_compressors_of_any_origin` and `test_a_transaction_completes_the_compressors_that_fsspec_adds`.
