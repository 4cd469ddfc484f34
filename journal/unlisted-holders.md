# Members that are swapped out while the inventories cannot be trusted

## Problem

Seed 13243 of the [fault sweep](fault-sweep.md) lost a synced stripe. One holder of a 1+2 stripe returned from a power cut
with an old disk, and the other two stayed away beyond the grace period. With too few reconciled members, a task trusts the
inventories of all reachable ones. None listed the stripe, so the two were swapped out, and deleted their pieces when they
returned.

## Options

| Option | Result |
| --- | --- |
| Plan no task for such a group while a member is `down` (`d5348de`) | The guess that this would cure the seed was wrong: its grace period is 3 s, and the servers return after 3.2 s. It was kept at first, and then removed: it also held back stripes with no spare piece ([local faults](local-faults.md)). |
| Never swap without the inventories of all but two reconciled members | Not built. One server that does not survive a power cut would block its rebuild forever. |
| Mark the absent members' slots as unlisted, like three lost members (`dae5875`) | The seed passed, but 26 of 15,305 seeds stayed degraded or leaked space. An unlisted slot closes its group, starts scans of the shards, and adds every member to each task, so groups without a destination repeated their tasks forever. |
| Ask the shards for the group's stripes | Not built. It is a scan of all stripe records, and does not cover a stripe that is yet to commit. |
| **Record the absent drives as unlisted holders** | In use. |

## The rule

If the unreachable and the unreconciled members together outnumber the parity pieces when a task starts, each unreachable
member becomes an unlisted holder. That changes nothing while it is away: the task and its swap run as before, the group
stays open, and the drive is only kept as a former member. When a holder is up, the group is `degraded` until a task on every
member has merged its inventory. A holder that fails or is removed is released by the same kind of task.

- The record is per drive, not per slot. The group stays open, so the slot's next member can become a holder too.
- It also covers a member that keeps its slot for lack of a destination. The member with the old disk has been marked
  reconciled by then, and would otherwise never regain its piece.
- It replaces the rule that one returning drive of three lost ones releases the other two. That drive may have an old disk too.

`OldDiskAfterPowerCutTest` has the race, a holder that returns empty, and holders that never return. The first two fail
without the rule. Seeds 13243, 3953 and 6352 pass.

No drive reports a stripe that only absent holders have, so [an audit counts it](bugs/stripes-on-absent-holders-not-counted.md).
