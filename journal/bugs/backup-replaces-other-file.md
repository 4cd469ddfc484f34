# A backup replaced a file that was no backup (L138)

- **Found by** a tester (a model).
- **Symptom.** `metadata backup administrator.pem` destroyed that key, which cannot be issued again.
- **Cause.** Only an intact backup of another cluster was kept.
- **Fix.** A file that begins with other bytes than a backup is kept too. An empty or truncated one is still replaced.
- **Cost.** A backup whose first 8 bytes are damaged must be deleted by hand.
- **Test.** `ABackupReplacesNoFileWithOtherContents`.
