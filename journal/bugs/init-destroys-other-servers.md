# `init` on replaced seeds made the other servers delete their pieces

**Found by** the recovery tester (a model). The five servers of `client.toml` were replaced by blank machines, and the operator ran
`dcfs init`. The other 15 joined the empty manager and deleted their pieces: about 180 of 200 files were lost.

**Cause.** `init` asked only the listed servers whether they had pieces, and the manager registered any drive of the cluster.

**Fix.** `init` also asks every server that the listed ones know of, and refuses if one has pieces or replicas. That cannot cover
servers that are off, so a manager that was never recovered also refuses a new server with pieces or shard replicas, and reports
such a drive of a known server as failed. It registers everything before it stores anything there, so those are always older.
An id for each `init` on the drives was not used, because existing drives have none.

**Cost.** A piece count in each drive's report.

**Tests.** `DriveSurveyTest.InitIsRefusedIfAServerThatItDoesNotListHasPieces`, `ServersThatWereOffDuringAnInitKeepTheirPieces`, and
`MembershipTest.ADriveWithPiecesOfAnEarlierClusterIsRefusedWithoutItsServer`.
