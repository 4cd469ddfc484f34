# The trash of a lost volume was unreachable

**Found by** a tester (a model).

**Symptom.** After a restore from before a volume's creation, `trash add` succeeded in its recovered directories, but no command could list or restore the entry.

**Cause.** Those inodes keep the volume's id, which names their trash entries, and the commands accept only volumes that exist.

**Fix.** An id without a volume counts as 0. Its entries are in the trash of `/`, and renames and links between such inodes and those outside volumes work, except for teams. That also covers existing entries, and needs
no new format. Rewriting the ids would not be atomic, and could not reach the inodes that a later recovery brings back.

**Cost.** Before a shard other than the root's answers `EXDEV`, it asks that shard whether the volume exists.

**Test.** `TrashRecoveryTest.TheFilesOfALostVolumeCountAsOutsideVolumes`.
