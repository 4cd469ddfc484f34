# A restore ended the protection against the loss of a rack

- **Found by** a tester (a model).
- **Symptom.** Servers changed from `rack` to `placement_rack` after the last backup. After a restore, the loss of one rack made new files unreadable.
- **Cause.** The recovery cleared each server's `rack`, but kept the backup's rack limit of 0. No list said what a recovery does with each field.
- **Fix.** It sets the limit to the parity count in that case, raises the parity count to that of the newest stripes, and always prints both. New replicas obey the limit. Listing every field showed two more that were dropped: the mark of a manual maintenance, which a tester (a model) found too, and the servers with a diverged store. A limit that was lowered, or set on a cluster that had no racks, leaves no trace on the servers, so it is only printed.
- **Cost.** None measured.
- **Test.** `RestoredProtectionTest`. `ManagerFieldTest` fails for a field without a decision.
