# The fault benchmark took a killed mount for a paused one

- **Found by** a developer (a model), in an hour of faults with `--restart-mounts`.
- **Symptom.** After 261 s, the run failed with "the mount daemon of client 1 ended by itself". That mount was working.
- **Cause.** All servers and mounts had been killed. One mount's process still existed 20 s later, probably because a thread waited for its own mount, whose successor could not start without a server.
  The benchmark inferred the kind of its own fault from whether the process existed, so it kept the old process id.
- **Fix.** It records which mounts it has killed. That is also stricter: a mount that ends during a pause had been replaced silently.
- **A second failure.** The benchmark waited 20 s for each such process, which stretched an outage of at most 4 s to 42 s. One successor gave up after `io_timeout` (U16, which has an expected failure).
  The round then had no read-back, so its appends were reported as a size that is too small. With `--restart-mounts`, the benchmark no longer waits for the exit.
- **Test.** No quick one. The [hour of faults](../fault-hours.md) with the same seed passes those points.
