# Two mounts succeeded in one rename across a restart

- **Found by** a tester (a model), on real processes.
- **Symptom.** A mount hung between the two lookups of a rename, another mount made that rename, and the first was restarted. Both returned 0 for 22 of 324 jobs.
- **Cause.** Only an upgrade transferred `RenameDetector`, so the successor gave the target the source's node.
- **Fix.** Each thread's last two lookups are in the restart log.
- **Cost.** Up to two more appends to that log for each step of a path walk.
- **Rejected.** Inspecting each thread's first lookup after a restart would delay the first rename of every later thread.
- **Tests.** `RenameDetectorTest`.
