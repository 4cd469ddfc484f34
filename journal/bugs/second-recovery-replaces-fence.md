# A second recovery let a superseded group delete again (L135, L47)

- **Found by** a developer (a model), from reading the code, and reproduced in the simulator.
- **Symptom.** Servers that a recovery had left behind lacked the quorum of another group. `recover-quorum` there needed no `--force`, and their superseded shard then deleted pieces of the recovered files.
- **Cause.** A recovery raises the manager's latest recovery term above every earlier fence, and excludes the silent witnesses.

## With a fenced server on that side (L135)

A server stored the first fence, missed the new generation, and then gave the other side a majority. Neither command needed `--force`.

- **Fix.** The fence names its groups. While one of them runs in an earlier generation, and a server that was to get a replica is silent, a recovery of other groups is refused like the lifting of that fence.
- **Limit.** A fence that was stored by an earlier release, or that only the data drives kept, names no group.
- **Tests.** `ASecondRecoveryDoesNotReplaceAFenceWhoseReplicasAreSilent`. `AnInterruptedRecoveryIsRepeatedWithoutAServerThatWasToGetAReplica` is the control.

## Without one (L47, open)

Four of ten servers were recovered with `--force`. The six, which the operator had declared destroyed, were recovered too, and their deletions destroyed 8 of 12 files (`SecondRecoveryKnownIssueTest`).

The six have the same disks and messages as after the destruction of the four. There the runbook promises that space is freed after `recover-quorum` and `fsck`. Every lost quorum has more than P silent failure domains, so no threshold separates the two.
Requiring `--force` would not help: its statement is true of the four, which start again only where they reach the six. Only `remove --force` says enough.
