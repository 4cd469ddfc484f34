# Events of release 0.2.2 without a reproducer

In the last sweep, 2 of 895 simulated runs failed. In both, the election after a power cut waited for a very slow server, and calls took up to 10 s.
In another run, a call waited 6.1 s for two clients that crashed one after the other, the second just before a change of leader.
None lost synced data or returned wrong data. An earlier sweep of 19,869 runs had one in which two calls got `EIO`, and one in which `fsck` found a corrupt piece in a
healthy cluster. Neither was explained. [The journal](rare-seeds.md#open) lists these seeds and the other open ones.
An hour of faults on five real servers last passed in 0.1.0. In [the latest run](fault-hours.md#five-servers-on-022), writes once waited 17 s after 48 minutes, for an unknown reason. Two other runs gave `ENOSPC` just after a full cluster was emptied.

If reads saturate the links of all servers so that round trips exceed 1 s, live servers can be marked down, and calls can fail with `EIO`.
Writes can also fail with `EIO` if the manager's leader gets no processor time for 25 s.

With two impaired servers on separate machines, one `copy_file_range` took 9.9 s.

With all drives at 2 MiB/s and many large writers, single calls have waited for 16 s, and the status has called healthy drives slow.

Cold lookups among 10 million files once caused repeated elections.

Once each, `recover-quorum` took 157 s, `bench throughput` did not exit, and all servers stalled for 4 s as a rebuild began.

Once, a mount daemon ended by itself after it had been paused and fenced. [The cause is unknown](fault-hours.md#a-mount-that-ended-by-itself).
