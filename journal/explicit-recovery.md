# A recovery takes options instead of inferring the intent

## Problem

Four decisions rested on which servers answered, and each had a case in which two different situations look the same.

| Inference | Wrong when |
| --- | --- |
| No original server answers, so this is a copy, whose lineage is a hash of the original's | A move and a later rehearsal of one backup got the same lineage, and the rehearsal superseded the moved cluster. |
| The same | The backup was of an earlier `init`, whose drives had been replaced. |
| A shard that is newer than the backup and has no reachable replica is lost | Its servers were only absent. |
| Most voters have new addresses, so they have moved | They were copies of running servers, and formed a second quorum. |

An earlier fix had rejected a flag for rehearsals, because the default would be unsafe. That was a wrong guess: the default can be a refusal.

## Identity of a copy

| Option | Result |
| --- | --- |
| A random id only | The copy would refuse the original's late drives and clients, and its own earlier backups. |
| A random id, with ancestors in the manager's record and in each superblock | Not built. The marks of a drive are compared at each write, and it needs a new drive format. |
| Half of the id inherited, and no ancestors | Not built. A moved cluster would accept the drives and backups of a rehearsal, whose stripe ids can equal its own. |
| **32 random and 32 inherited bits, with ancestors in the manager's record** | Chosen. The ancestors decide what is accepted. The inherited bits tell a copy's drive from another `init`'s when every `directory` is lost. |

Separate lineages were not enough. A server takes the leader with the highest term among its `servers`, and a rehearsal's term is the highest. So the replies of a rehearsal carry its lineage,
and other lineages ignore them.

## Unknown shards

A restore cannot know of servers that are newer than the backup and absent. Waiting for `fsck` before adding a shard covered only the known ones. Setting `metadata.shards` needs no new state,
and `dcfs config set` is already the operator's way to add a shard. The cost is that a restored cluster adds no shard by itself until the setting is 0 again.

## Moved voters

The manager's acceptance of new addresses cannot confirm a shard's majority, because the three originals may be behind a partition together. So every group needs the command. A confirmation names
the replica and both addresses, and is only in memory, so it cannot apply to a later copy. `dcfs cluster up` confirms by itself when it has started every server.
