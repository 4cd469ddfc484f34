# A taken name in `/lost+found` kept a shard closed

- **Found by** the tester of the core's leads (a model).
- **Symptom.** Every `restore` failed after 8 rounds, and named no file.
- **Cause.** The repair always used `inode-N`.
- **Fix.** It appends underscores while the name is taken. A repair that fails is described in the error.
- **Cost.** One lookup for each such inode.
- **Tests.** `RecoveryCompletionTest.ATakenNameInLostAndFoundGetsASuffix`.
