# A backup replaced that of an earlier `dcfs init` (L84)

- **Found by** a tester (a model).
- **Symptom.** After a mistaken `init` on blank servers, the hourly backup replaced the only one of the real data.
- **Cause.** The command never read the file that it replaces.
- **Fix.** It refuses an intact file of another cluster id, of a lineage that the cluster does not descend from, or of the original of a rehearsal.
- **Cost.** A backup reads the previous file once.
- **Test.** `ForeignBackupTest`.
