# Waiting through an outage

A power cycle of 40 s gave calls `EIO` after 25 s, which ends a training job.

| Option | Verdict |
| --- | --- |
| Repeat a failed request in the mount and the library | Rejected. A mutation that has timed out may have taken effect, so a repeated `mkdir` gives a false `EEXIST`. |
| Multiply every timeout | Rejected. Several also set how often attempts are repeated and when drives are avoided. |
| Add one duration to the five timeouts that end a call | Chosen: the session's, the read's, the stalled write's, the space credit's and `statfs`'s. A request keeps its id, so it is executed once. |

The short timeouts of a request that the kernel repeats are not extended, or one system call would wait several times as long.

The test with a limit of 2 minutes found that a read in flight waited first for the drives and then, from the start again, for the shard.
Both waits now share one start time.
