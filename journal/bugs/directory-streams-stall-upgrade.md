# Directory streams made an upgrade take gigabytes

- **Found by** a tester (a model), on real processes.
- **Symptom.** With 16,000 streams of one directory, the mount grew from 650 to 3,732 MiB. With 19,000 the upgrade failed.
- **Cause.** The streams share their chunks of names, but the saved state had all names once for each.
- **Fix.** It has each chunk once.
- **Tests.** `test_an_upgrade_saves_the_names_of_equal_directory_streams_once`.
