# `restore` took servers of another release for lost

- **Found by** the operator tester (a model).
- **Symptom.** In a half-upgraded cluster, `status` reported a lost quorum, and `restore` replaced the working shards.
- **Cause.** A refused handshake counted as silence.
- **Fix.** A recovery stops at a server that refuses its wire version, and `status` names that server instead of a lost quorum.
- **Cost.** Such a server must be stopped or upgraded before a recovery.
- **Tests.** `RecoveryExclusionTest.ServersThatRunAnotherReleaseAreNotTakenForLost`.
