# Open directory streams exceed memory_limit (open)

- **Found by** the stress tester (a model).
- **Symptom.** 32 listings of 30,000 names of 255 bytes took a mount with a limit of 64 MiB to 293 MiB.
- **Cause.** Each stream keeps every name that it has returned, so that `seekdir` is right whatever has changed since.
- **Fix.** None was built. Dropping names makes `seekdir` skip or repeat entries, which is worse. Sharing them between the streams of one directory would not bound a single large one.
- **Test.** `test_listings_stay_within_the_memory_limit`, an expected failure.
