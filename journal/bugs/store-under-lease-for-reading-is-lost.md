# A squashed mount lost stores under a lease that it had got for reading (L90)

- **Found by** a tester (a model), from reading, and then shown on real processes.
- **Symptom.** Root took away the write permission of a mapped file. After a refused punch, a store succeeded and was then lost, with `EIO`.
- **Cause.** A lease for reading needs no write permission. A `write` asked for it again, but the read of a page that a mapping can store to did not. An in-place upgrade also forgot which leases were for reading.
- **Fix.** With root squash, that read asks again too, so the fault fails. After an upgrade, each lease counts as one for reading. That part has no test.
- **Cost.** One request for the first write to each lease that outlasts an upgrade.
- **Test.** `test_a_refused_punch_lets_no_store_pass_that_the_shard_would_refuse`.
