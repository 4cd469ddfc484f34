# A rehearsal served no client if a listed machine had missed its restore (E84)

- **Found by** a tester (a model).
- **Symptom.** No client connected, and the status blamed a lost quorum.
- **Cause.** A client follows a rehearsal only if all of its `servers` belong to it, and the map had no address of that machine.
- **Fix.** The restore stores its `servers`, except those that the backup has, in the record `cluster.rehearsal_addresses`. They count unless they answer with another map.
- **Test.** `test_a_rehearsal_serves_its_clients_although_a_listed_machine_has_missed_the_restore`.
