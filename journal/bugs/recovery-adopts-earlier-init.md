# A recovery adopted the pieces of an earlier `init`

**Found by** the tester of the operator fixes (a model). A trial cluster was erased and initialized again while one server was off. The
new manager refused that server, but a later `recover-quorum` took its drive, and some files then returned the trial's data.

**Cause.** Each `init` counts group and stripe ids from 1, and checksums bind only those. A recovered manager took every unknown drive
with pieces for one that it had forgotten.

**Fix.** A registered drive stores the lineage id of its `init` in its superblock. Neither a recovery nor a recovered manager takes an
unknown drive with pieces of another lineage; the status shows it as failed. A random first stripe id was not used: older pieces with
higher ids would stay undecided, and block the tasks of their groups.

**Limit.** Clusters from format version 1 all have lineage 0, so two of those cannot be told apart.

**Test.** `DriveSurveyTest.ARecoveredManagerTakesNoPiecesOfAnEarlierInit`.
