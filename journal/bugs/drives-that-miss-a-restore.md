# Drives that missed a restore lost their pieces

**Found by** the recovery tester and the core tester (models). After `dcfs metadata restore`, drives and servers that were newer
than the backup and came up late deleted their pieces, or were formatted. Up to half of the files were lost, although none had
changed since the backup.

**Cause.** A server took the absence of a slot or a drive from the group table as proof of garbage. A restored table is complete
only for the drives that the recovery could ask. `fsck` adopted the slots of those that were up at that moment, and then turned
deletion on for all.

**Fix.** A recovery sets `awaits_survey` on every drive, and registration sets it on a new drive that has pieces. The manager's
`DriveSurveyor` asks each such drive when it is up, lists its slots, revives retired groups, and only then clears the flag.
`DriveSet::is_table_complete_for` is the one check before a slot is deleted or a drive formatted. `fsck` no longer adopts slots.

Deletions that a shard orders are not held up by the flag. They do not depend on the table, and a drive whose garbage belongs to
a group that is too wide to revive would otherwise never finish its survey.

**Cost.** One optional field in the drive record, and one more survey of all drives after a recovery of the manager.

**Tests.** `DriveSurveyTest.TheManagerAdoptsTheSlotsOfServersThatMissedTheRestore`,
`SeededRecoveryTest.TheManagerRestoresAGroupThatOnlyServersThatMissedTheRestoreKnow`, and
`DriveSetTest.ADriveThatAwaitsItsSurveyKeepsUnlistedSlotsAndIsNotFormatted`.
