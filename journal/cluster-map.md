# The cluster map and finding leaders

## Problem

Every client and server needs the group table, the server states and the Raft leaders, within milliseconds of a
change, without 2,000 clients calling the manager.

## Options for the table

| Option | For | Against |
| --- | --- | --- |
| Cache groups on demand | Memory follows use. | A writer walks the whole table anyway. A cold read costs a round trip. A drive cannot conclude from a missing record that it has left a group. |
| Mirror the whole table, by epoch deltas | No call on any I/O path. Cleanup becomes a pure function of the map. | Memory grows with the table in every process. |

The mirror was chosen by that argument, not by measurement, and [clients later left it](groups-on-demand.md). Servers long-poll the manager and everything else
long-polls one server, so the manager sends each delta once per server.

Records are replaced in place and indexed by epoch, so a delta needs no log and a returning client gets each record
once. The first draft applied the pages of a long delta one by one. That is wrong: a group on an early page can name a
drive whose record has since moved to a later page. Pages are now applied together.

### The mirror's size

Parsed records in two `std::map`s take about 300 bytes for each group, by estimate: 170 MB for each of a server's two
mirrors at 576,000 groups. The manager also copied and serialized every record again for each server.

| Option | Outcome |
| --- | --- |
| Servers mirror only their own groups | Not built. Clients get the map from servers, and cleanup needs the groups that a drive has left. |
| A server's two threads share one immutable table | Not built. It saves half, and needs locks or copies on write. |
| Serialized records in a log, in epoch order | Chosen. A record is parsed when it is first used, and a delta is a copy of the log's tail. |

An idle server with 100,000 groups now has 19 MiB of private memory. There is no measurement from before: 1,000 servers did
not start. A client used to list the writable groups again after each change of the map, and now applies only the changes. A
closed or retired group costs it one byte beside its record.

## Finding a leader

A paused leader does not refuse connections, so a caller that waits for its own timeout stalls for seconds. A short
timeout is no answer either, because a call that waits for a lease legitimately takes 3 s. So the call stays pending
while `LeaderLocator` asks the replicas who leads, and it is abandoned only when another replica reports a term at least
as high. This does not use the manager, which may have lost its leader to the same fault.

## Founding a shard

The first draft created the replicas and then published them. A manager that is paused between those steps and resumes
after its successor has founded the same shard would replace live replicas with empty ones. The members are now
committed first, so every manager leader founds the same group, and repeating it is harmless.

## Replacing a replica

Removing the lost voter before promoting its replacement leaves three voters after two losses, and a commit would then
be on only two of them. The replacement is promoted first, so the quorum never falls below three.
