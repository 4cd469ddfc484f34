# A file that was deleted just before the backup keeps a restored cluster `unavailable`

- **Found by** the operator tester (a model).
- **Symptom.** For 308 s after a restore, the status is `unavailable`, `fsck` names an inode that nobody can delete, and garbage collection stays off. No named file is affected.
- **Cause.** The backup has the unlinked inode, and its pieces were deleted afterwards. A recovered shard keeps such inodes for 5 minutes, because a live mount may have them open.
- **Rejected.** An earlier purge would bring back [open-unlinked-file-purged.md](open-unlinked-file-purged.md) for a file whose pieces are only on absent servers. Leaving
  unlinked inodes out of the counts needs a change to `ListStripes`, `CountStripes` and the three audits, and would hide the loss of a file that is open.
- **Fix.** `dcfs fsck --purge-unlinked` deletes the unavailable inodes without a link, and `fsck` names that option. The status stays true until then.
- **Test.** `test_fsck_purges_a_restored_file_that_was_deleted_before_the_backup`.
