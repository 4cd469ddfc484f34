# A successor waited for a file of its own mount

- **Found by** a tester (a model), on real processes.
- **Symptom.** With a directory below the mount point in `LD_LIBRARY_PATH`, an upgrade or a restart hung the mount until its connection was aborted.
- **Cause.** Nothing serves the mount while the successor starts. It inherited the whole environment, and a restart opened the configuration and the credential unchecked.
- **Fix.** `check_outside_mount` follows a path link by link without a request. The variables that the loader and the libraries open lose the paths that it refuses. The credential
  is inherited, and so is the configuration if its file is refused or unreadable. The dry run refuses the unfiltered environment of release 0.4.
- **Rejected.** An allowlist of variables would silently drop those that select FIPS mode or a resolver. Never reading the configuration again would miss new server addresses.
- **Tests.** `test_a_successor_ignores_paths_through_the_mount_in_its_environment`, `test_a_restart_needs_no_file_that_has_become_a_link_into_the_mount`.
