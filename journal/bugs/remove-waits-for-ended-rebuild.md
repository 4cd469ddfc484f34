# `remove` said to wait for a rebuild that had ended

- **Found by** the operator tester (a model), after a restore of a backup from before the server's removal.
- **Symptom.** On a healthy, idle cluster, `remove` was refused for good with "wait for the rebuild".
- **Cause.** A server that misses a recovery or a power cut stays listed as an [unlisted holder](../unlisted-holders.md). The refusal is the documented rule, but its advice was false.
- **Fix.** If the drive is only a former member, the refusal says that its slots are rebuilt, and when `--force` loses nothing.
- **Second fix.** The server still needed `--force`, and its drain never ended. The manager now releases a holder that is `out` and still awaits its survey, once garbage collection is on.
  `fsck` has then passed without its pieces, and the survey lists it again if it returns. A holder that has only missed a power cut has no survey, and stays listed.
- **Cost.** One more task for each of its groups.
- **Tests.** `AbsentHolderTest`. `RemovalAdviceTest` required the refusal after `fsck`, and now requires it before.
