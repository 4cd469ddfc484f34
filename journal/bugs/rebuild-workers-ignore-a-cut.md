# A cut between two racks stalled a rebuild

- **Found by** a tester (a model): 30 MiB took 17 to 33 s.
- **Symptom.** In a simulation of four racks, the stripes of one server were complete after 7 to 61 s, and in two of three seeds the cluster was not healthy after 5 minutes.
- **Cause.** The worker was the server of the first destination. On either side of the cut it reaches too few members, and learns that only from a timeout of 15 s. Another worker was tried after three failures, and at random.
- **Fix.** The heartbeats already list the peers that each server pings in vain. Both ends of such a link give their tasks to a member that has none. The same seeds take under 2 s.
- **Cost.** The pieces of those tasks cross the network once more. A cut shows after 10 s, so a task that starts earlier can still fail once. Each server pings five others, so a large cluster can miss some ends of a cut.
- **Test.** `PartitionedRebuildTest`.
