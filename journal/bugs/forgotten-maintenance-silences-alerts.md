# A server that was left in maintenance silenced two alerts for good

- **Found by** the operator tester (a model), by reading.
- **Symptom.** Without `maintenance leave`, `DcfsRebuildStalled` and `DcfsMetadataUnderReplicated` never fired again.
- **Cause.** The rules excused a server in maintenance that is `up`, although it lacks nothing.
- **Fix.** They excuse only one that is `down`, which ends with its grace period.
- **Cost.** None.
- **Test.** "A server that is back but was left in maintenance silences nothing" in monitoring/alerts_test.yml.
