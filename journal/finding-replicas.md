# Changed addresses, lost seeds and slow leaders

## Addresses

A membership holds addresses, so a moved leader advertised its old one, and a group whose majority had moved could elect nobody.

- Replacing a moved replica as if it were lost, as before, needs a quorum that has not moved.
- A table from server id to address would let a second process with the same id divert Raft's traffic.
- Chosen: overrides by replica id, in memory, and only from the replica itself. A seed merely says where to ask. An override is tied
  to the recorded address that it replaces, so it ends with the commit and cannot outlive a second move.

The same registrations fix a power cut after the manager has left its founding servers. A server asked five lost seeds and one more
each second, but never its own replica.

A moved server counts as down before the manager accepts its address. When three moved at once, that started a rebuild of one or two
pieces in 3 of 4 simulated seeds. A first version of the test wrongly expected none.

## Searches

48 servers on a busy shared machine, with the manager's five replicas stopped, in three intervals of 7 s. Single runs: these are
not results, and the later builds also contain the new transport, which sends probes and cancellations.

| Build | New connections | TCP segments, thousands |
| --- | --- | --- |
| 3edd1cc: a random relay in one round of eight, above 32 servers | 1,214, 1,508, 1,072 | 28, 30, 27 |
| A fixed sequence of relays, four in every round | 1,459, 519, 376 | 112, 132, 133 |
| The same, but once per search after ten rounds (chosen) | 1,832, 677, 453 | 76, 54, 50 |

Feeding leader queries into the peer-health model was rejected: a slow leader would lengthen the silence timeout of piece reads.

A leader tells load from starvation by its thread's processor time. Elapsed time cannot, since both make its timer late.
