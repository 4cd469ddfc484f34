# `dcfs locate` showed another file for a path with a symbolic link (L151)

- **Found by** a tester (a model).
- **Symptom.** `/link/../file` gave the pieces of `/file`, and any other path through a link gave "not a directory".
- **Cause.** The command removed `..` from the text of the path, and followed no link.
- **Fix.** It uses the path resolution of libdcfs, still without checking permissions.
- **Test.** `test_locate_resolves_a_path_as_a_mount_does`.
