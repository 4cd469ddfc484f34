# An upgrade with a replaced credential file lost all locks

- **Found by** a tester (a model), on real processes.
- **Symptom.** The command exited with 0, another mount took a held `flock`, and the holder got `EIO`. A restart did the same.
- **Cause.** The successor read the file again and continued the old sessions with the new key. The shards refused that, which the client took for fencing.
- **Fix.** A mount saves its credential in the restart memory, and each successor uses that. Release 0.4 saves none, so the dry run then reads the session ids from
  its parent's restart log, and asks each shard whether they belong to the key in the file.
- **Rejected.** Refusing the upgrade: a restart cannot be refused, and a fleet that has rotated its files could not upgrade without stopping jobs.
- **Tests.** `test_a_successor_keeps_the_credential_of_its_sessions`.
