# Faults that the manager hid, prolonged or repeated

## Corrupt pieces

Readers never read parity, so on a drive whose every piece was corrupt they repaired only the data pieces. A scrub of the whole drive
now follows. With 60 stripes on 14 servers it repairs 43 pieces, and two later losses leave nothing unavailable.

The request was first to live in the server's memory. A restart would then report `healthy` with the parity still corrupt, so it is in
the drive's record. The scrub's own findings start no second pass, which would double its cost. A reader's do, because the piece may lie
behind the scrub.

## Late heartbeats

The old rule gave 32 or more late servers extra time, and marked that moment as a mass failure. A 1.1 s stall of the leader made every
server look late, so each stall restarted every grace period.

| Option | Result |
| --- | --- |
| Delete the rule, and rely on the measured stall of the leader | Not built. It does not cover starved servers on a shared machine. |
| Four late failure domains, or a third of the servers | Not built. The real loss of 5 of 12 servers would take 10 s to detect. |
| **A late majority, or late heartbeats that did arrive from four domains** | In use. Dead servers produce no late arrivals. |

Lateness now excludes the leader's stalls. Up to half of a large cluster that falls silent in one instant is `down` after 2 s, not 10 s.

## Waiting for members that are down

A group with restarted members got no task while another member was `down`, so stripes with no spare waited out the grace period. The
[unlisted-holder rule](unlisted-holders.md) already makes that task safe, and the wait only postponed it. Without the wait,
`OldDiskAfterPowerCutTest` and seeds 1 to 200 of the fault simulation pass. Groups that lack more members than parity covers still
wait, and the status counts their stripes.

## Drives that keep failing

A reformatted drive had a new id and no history, so the rebalancer refilled it within seconds. Probation from the second failure alone
would still cost two rebuilds. So the first failure already keeps slots away, as a server's first outage does: twenty failures now cost
exactly one rebuild in `FlappingDriveTest`. The price is that a drive which is swapped without a restart or `dcfs remove` stays empty
for 20 grace periods.

## Duplicate server ids

Comparing a process's uptime with the last heartbeat of the registered one would also catch a cloned machine. It was not built: a
delayed heartbeat could lock a moved server out for good. The drives identify a server instead, so a clone with copies of them can
still take the id while the original is down. It then counts as an old disk.
