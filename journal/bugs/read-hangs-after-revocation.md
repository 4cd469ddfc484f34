# A read in progress outlasted the revocation of its credential

**Found by:** a tester (a model).

**Symptom:** It failed after 18 s instead of 2 s, and never with an unlimited `io_timeout`.

**Cause:** `StripeReader` retried the servers' refusals like an outage.

**Fix:** After a failed attempt it returns the refusal of any of the client's sessions. Drives with an outdated map therefore fail no read.

**Cost:** None.

**Tests:** `CredentialTest.ARevocationEndsAReadThatIsFetchingPieces`.
