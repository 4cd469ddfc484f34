# Open directory streams exceed memory_limit (partly open)

- **Found by** the stress tester (a model).
- **Symptom.** 32 listings of 30,000 names of 255 bytes took a mount with a limit of 64 MiB to 293 MiB.
- **Cause.** Each stream keeps every name that it has returned, so that `seekdir` is right whatever has changed since.
- **Fix.** A stream keeps its names in chunks of 64, and the mount keeps one copy of equal chunks. Streams of an unchanged directory therefore share their names. No position changes.
- **Second fix.** An added or removed name shifted all later chunks. A hash of its last name now ends a chunk, so only those near the change differ.
- **Tests.** `test_listings_stay_within_the_memory_limit` and `test_listings_of_a_changing_directory_stay_within_the_memory_limit`.
- **Open.** That one copy is outside the limit. Dropping names makes `seekdir` skip or repeat entries, and a local file would let a slow disk stall the mount's leases.
  An upgrade saves chunks of 64, so that release 0.5.2 can take the mount back: `test_listings_of_a_changing_directory_stay_within_the_memory_limit_in_an_upgrade` is an expected failure.
