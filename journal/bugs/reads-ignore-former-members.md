# Reads gave `EIO` while only former members had the pieces

- **Found by** the fault simulation, with frequent power losses, rollbacks and drains.
- **Symptom.** With one rack rolled back, reads failed with "3 pieces are missing" until 31 s after every server was up. Nothing was lost.
- **Cause.** After a power cut, seven overloaded servers started so slowly that they were `down` for up to 3 s. Groups of 1+2 replaced two such members, with the rolled-back
  drive as their only source. The replaced drives kept their pieces as former members, but readers asked only the members, and copying at 236 KiB/s outlasted their timeout.
- **Fix.** A reader asks the slot's reachable former members for a missing piece. Postponing such replacements would instead have delayed an urgent rebuild after every power cut.
- **Test.** `AReadFindsThePiecesOfFormerMembersBeforeATaskHasCopiedThem`. The seed replays only on its own build, so the cause is inferred from its log.
