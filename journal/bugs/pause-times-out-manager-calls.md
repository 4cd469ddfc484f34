# A pause of the client failed `statvfs` and a write that waited for credit

- **Found by** the client tester (a model), who saw one `EIO` from `dcfs_statvfs` after a suspension of 340 s. Both were reproduced in the simulator.
- **Cause.** These two calls to the manager counted the client's own pause towards their 25 s. Calls to shards and drives do not.
- **Fix.** They use the same deadline as the calls to drives, which starts again after a pause.
- **Test.** `RevocationTest.APauseOfTheClientWithinACallToTheManagerIsNoTimeout`.
