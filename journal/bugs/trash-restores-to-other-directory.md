# The trash restored an entry into another directory

**Found by** a tester (a model).

**Symptom.** A file was trashed through a symbolic link, which was then changed. `trash restore` put it into the link's new target.

**Cause.** The entry stored the path as it was typed.

**Fix.** `resolve_path` can return the directory's path without links, `.` and `..`, and the entry stores that. Entries of earlier releases keep their typed path, which `trash list` shows.

**Cost.** `trash add` gives `ENAMETOOLONG` if the resolved path has 4,096 bytes or more.

**Test.** `TrashTest.AnEntryHasItsPathWithoutSymbolicLinksAndDots`.
