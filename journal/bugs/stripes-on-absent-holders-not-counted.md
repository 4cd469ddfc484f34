# Stripes that only absent servers have are not counted

**Found by** the developer of the unlisted-holder rule (a model). After a power cut, one server has an old disk and two stay away. A short stripe on those three
gives `EIO`, but the status is `healthy`. Nothing is lost if one of the two returns, and `dcfs fsck` names the file.

**Cause.** Stripe counts come from the drives' reports, and no reachable drive has a piece of that stripe.

**What failed.** Treating the slots as unlisted, which makes the shards count their stripes, was built and left 26 of 15,305 seeds degraded or
leaking ([unlisted-holders.md](../unlisted-holders.md)).

**Fix.** A task that starts with more unreachable and unreconciled members than parity pieces sets the group's `stripe_check_epoch`. The manager then lists
the shards' stripes once for all such groups, asks the members for a piece of each without a seal, and asks the shard again about those that have none, which
excludes deletions. That also finds stripes that three old disks have lost. Comparing counts would not do: old disks bring deleted stripes back.

**Cost.** After a power cut the cluster is `degraded` until every stripe record has passed through the manager. That was not measured at scale.
`GroupState` and `VerifyPieces` have a new field each.

**Tests.** `OldDisksTest.TheStatusCountsStripesThatNoDriveHas` and `test_the_status_counts_stripes_that_only_absent_servers_have`. `OldDiskAfterPowerCutTest`
required `healthy` in this state, and now requires `unavailable` with the exact count.
