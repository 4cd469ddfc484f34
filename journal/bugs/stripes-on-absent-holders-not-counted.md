# Stripes that only absent servers have are not counted (open)

**Found by** the developer of the unlisted-holder rule (a model). After a power cut, one server has an old disk and two stay away. A short stripe on those three
gives `EIO`, but the status is `healthy`. Nothing is lost if one of the two returns, and `dcfs fsck` names the file.

**Cause.** Stripe counts come from the drives' reports, and no reachable drive has a piece of that stripe.

**What failed.** Treating the slots as unlisted, which makes the shards count their stripes, was built and left 26 of 15,305 seeds degraded or
leaking ([unlisted-holders.md](../unlisted-holders.md)).

**Not built.** After a power cut every member is unreconciled, so any stripe of such a group may be the hidden one. Comparing the shards' count
of the group with the drives' reports is wrong while it takes writes and deletions, and would show a false `unavailable` after every
power cut that one server does not survive. An exact check must list the group's stripes from the shards, and look for each on the
members without sealing them. Neither call exists.

**Test.** `test_the_status_counts_stripes_that_only_absent_servers_have`, which is expected to fail.
