# Listing, ranking and evicting clients

**Problem.** In a trial by a model acting as a storage lead, no command could find the mount that generated a load, and a killed mount left the status `healthy` with no event. The target has 20,000 client
processes, and the manager's thread also serves heartbeats and rebuild.

## Where the list lives

| Option | Cost at 20,000 clients (computed) | Verdict |
| --- | --- | --- |
| Identities in the shards' sessions | Up to 40 copies of each, so a list reads 800,000 records. Counters would grow each renewal, which already limits a shard. | Rejected. An idle client also has no session. |
| Replicated records in the manager | Two Raft entries for each process, and jobs start 20,000 in a minute | Rejected |
| The leader's memory, filled by the existing reports | 250 reports a second from busy clients, and 250 from idle ones | Chosen |

The price is freshness: at that size a report comes every 80 s, and a new leader needs as long for a complete list. Idle clients have a budget of their own, because
19,000 of them would otherwise slow the reports of the one busy job from every 4 s to every 80 s. The ranking is computed on request, at most twice a second, and its reply has at most 160 rows.
`TwentyThousandClientsStayListedWithinTheBudget` checks the rate, the list and the reply's size.

Metadata operations are timed in the client, like reads and writes. A shard could count them, but would not see the time that a call spends in a failover.

The load of a mount is not divided among its callers' jobs. That needs the cgroup of each calling thread, and one shard call often serves many callers through the cache. It was not built.

## Eviction

Closing the sessions at once would be wrong: the client uses its leases and locks for up to 3 s without asking. So a shard logs the id, stops extending the client's sessions, waits until they have
expired and the kernel has had its time to drop pages, and then closes them. The logged id keeps a client that was paused from opening a new session, also after a failover.

A fence that lets the client reconnect was rejected, because a job that overloads the cluster would continue after 3 s. Each eviction leaves a key of 9 bytes on each shard.

Sessions from before finalization have no client id in their record, so renewals carry it too, and an eviction waits one session term for unidentified sessions.

## Lost writers

A shard reports a session that has write leases when it becomes dormant, and the manager merges the reports of all shards about one client. A restarted mount continues its
sessions, so no shard notices its crash: its successor reports the loss itself.
