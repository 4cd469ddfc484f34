# Servers that a restore had revived blocked drains and their own removal

- **Found by** a tester (a model).
- **Symptom.** Two servers were removed after the backup, and a third got new hardware. After the restore and a clean `fsck`, `remove` was refused and the drain of the third never ended.
- **Cause.** Empty groups had more absent members than parity pieces. Their unlisted slots were released only if those drives had failed.
- **Fix.** Once `fsck` has passed, a drive that is `out` and has not been surveyed since the recovery no longer keeps them. Its survey lists its pieces again if it returns.
- **Cost.** None.
- **Test.** `test_revived_servers_can_be_removed_after_fsck`.
