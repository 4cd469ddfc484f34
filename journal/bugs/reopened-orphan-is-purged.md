# An unlinked file was purged while a forked child had it open

- **Found by** the client tester (a model).
- **Symptom.** The child read an inherited file without a name, and the parent then closed it. The child's next read gave `ESTALE`.
- **Cause.** The shard learned of the child's open only at its next renewal, and a purge waits only for renewals after the unlink.
- **Fix.** The open of a file without a link waits until a renewal has listed it.
- **Cost.** One renewal for such an open.
- **Test.** `OpenOrphanTest.AFileThatIsReopenedAfterItsUnlinkOutlastsItsEarlierHolder`.
