# A long restriping fired `DcfsRebuildStalled`

- **Found by** the operator testers (models), by reading and then with Prometheus.
- **Symptom.** The critical alert fired while redundancy was returning, and the status said "waiting for a source".
- **Cause.** The rule took only rebuilt pieces for progress, and restriping rebuilds none.
- **Fix.** Writes in a rebuild's traffic class count too, if the remaining bytes fall. Either alone would let deletions or a failing task hide a stall. The status names the rewrite.
- **Limit.** Sources that a backup pins, or that stay while garbage collection is off, do not lower the remaining bytes. The alert then fires, and the cluster does stay `degraded` without the operator.
- **Test.** "Restriping is progress, but neither deletions nor repeated writes alone are" in monitoring/alerts_test.yml.
