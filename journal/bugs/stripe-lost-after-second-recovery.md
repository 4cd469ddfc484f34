# A stripe that was written after a recovery is lost (open)

- **Found by** the space fixer (a model), in seed 9 of `RandomRecoveryTest.NoFileIsLostWithDrainsPartitionsWrongClocksAndLostStores`.
- **Symptom.** After the second recovery and the return of all servers, one stripe stays unavailable.
- **Cause.** Unknown. The seed passes on 68dad4b and fails on ae6ce50, which either causes the loss or changes the timing that exposes it.
  That commit stays, because without it random outages beyond the parity count lost a file in 12 of 61 simulations, and with it in none.
- **Tried.** A trace of the group records and of the deletions was begun and not finished. No fix was tried.
- **Test.** That seed expects exactly one unavailable stripe in its second round. The checks of health and contents that follow do not run there.
