# Deleted files gave no space back on sparse drives that punch no holes (E135)

- **Found by** a developer (a model), from reading [an earlier fix](sparse-drives-fill-their-file-system.md).
- **Symptom.** Below 1 GiB of free space in the file system, `df` stayed at 0 after deletions.
- **Cause.** The manager counted free extents only once they were holes. A server of release 0.5.1 makes none, and a drive took a refused `fallocate` for a success.
- **Fix.** A drive reports whether it can punch holes. If not, its free extents count at once, and only for that drive. It also divides a piece over them before it takes new blocks.
- **Cost.** A server of release 0.5.2 does not report it, so during an upgrade its extents count about a second before they are holes.
- **Tests.** `SparseSpaceTest` and `SparseFile.LargePiecesReuseTheSpaceOfSmallOnesIfTheFileSystemCannotPunchHoles`. None runs on a real file system without hole punching.
