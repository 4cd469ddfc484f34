# A failed connection looked like missing files in Python

- **Found by** a tester (a model), on real processes.
- **Symptom.** After a credential had expired, `glob` returned 0, 53 or 110 of 200 files. In a forked worker whose key file was gone, `exists` returned `False`.
- **Cause.** A refused credential has the errno of a directory's mode, which `walk` and `cat` omit. A child connects inside its first call, which got the `ENOENT` of the local file.
- **Fix.** Before an `EACCES` is omitted, `statvfs` asks the manager, which is the first to refuse a credential. A child converts such errors of its connection to `ENOTCONN`.
- **Rejected.** Probing with `stat("/")`, which a lease can answer after another server has refused.
- **Tests.** `test_fsspec_connection_errors.py`.
