# A client that could not reach the drives lost its writes and failed other clients

**Found by** the client tester (a model), and in fault tests before that.

**Symptom.** With its data ports blocked, a mount dropped its buffered writes after a minute, and another mount that read the file got `EIO`.

**Cause.** The stripe writer gave up after 60 s. A recall was overdue only after 2 minutes, longer than the reader's timeout.

**Fix.** A stripe is retried for as long as its lease lasts, and only the waiting calls fail. A recall is overdue after 20 s without progress,
and a call has no timeout while its shard answers.

**Tests.** `WithoutProgressCallsFailInTimeAndBufferedWritesAreKept`, `AClientThatCannotReachTheDrivesLosesOnlyTheRecalledLease`.

**Open.** The other client waits up to 24 s, not the 3 s of a client that is wholly cut off:
`test_a_writer_without_drives_delays_others_like_one_that_is_cut_off`. A shorter limit was not tried. It would turn every stall of the drives that
lasts as long into lost writes. A writer that gives up once every data port is silent for 3 s was considered and rejected too: it cannot tell its own cut from an outage of the
data network, or from connections that recover late after a partition, so any `stat` would then destroy writes that are kept today.
Relaying its pieces through the control ports would keep both promises, but is a new data path. None of the three was built.
