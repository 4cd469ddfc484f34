# A returning server stops writes

- **Found by** a tester (a model). It may be the cause of E17, which was not run again.
- **Symptom.** One of five servers returned after its rebuild to a cluster that was 89% full. A write of 4 KiB waited 12 s, and 0 bytes were available.
- **Cause.** The ledger charged the server's obsolete pieces to the budget until it had deleted them.
- **Fix.** The stored bytes exclude obsolete slots, and everything on a drive that no group lists. The drives' real free space still bounds the credit.
  A server counts its obsolete bytes only every 2 s, so the manager subtracts any deletion since then: too large a figure would grant credit beyond the budget.
- **Tests.** `ReturningServerTest.ItsObsoletePiecesDelayNoWrite`. `SpaceLedgerTest.NoWriteWaitsForTheObsoleteSlotsOfAServerThatWasOut` replaces a test that asserted the 0 bytes.
