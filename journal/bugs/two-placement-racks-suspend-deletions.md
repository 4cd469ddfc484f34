# The loss of two placement racks suspended deletions

- **Found by** a tester (a model).
- **Symptom.** With one piece per rack, two racks with 6 of 11 servers were lost. Every file survived, but no space was freed.
- **Cause.** The witnesses were limited for the loss of one rack, although the data survives P / N racks.
- **Fix.** They are limited for the largest racks that the data survives together.
- **Cost.** None.
- **Test.** `DeletionFenceTest.DeletionsContinueAfterTheLossOfTwoPlacementRacksWithMostServers`.
