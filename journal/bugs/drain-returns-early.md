# `drain` returned while the drive still held its pieces

- **Found by** the operations tester (a model).
- **Symptom.** A server restarted during `drain --drive 0` with a new drive as the first entry of `drives`. The command exited 0 with 54 groups
  on the old drive, and `remove --drive 0` would have removed the new one.
- **Cause.** The command waited for an index in the status. For the same reason it overlooked a failed drive behind its successor, learners,
  a drive that awaits its survey, and a cancellation.
- **Fix.** `wait_until_drained` resolves the index to drive ids once, reads groups and replicas from the map, and fails if the target stops draining.
  `remove` refuses a working drive that is in service or awaits its survey.
- **Cost.** An empty working drive must be drained before it is removed.
- **Tests.** `DrainFollowsADriveWhoseIndexChanges`, `DrainFailsIfItIsCancelled`.
