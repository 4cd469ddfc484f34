# A change could take effect seconds after its client was killed

- **Found by** the history tester (a model), by reading. It was reproduced in the simulator.
- **Symptom.** A client was cut off for 2.8 s, sent a removal, and crashed in a second partition while the removal waited at the shard. The file was removed afterwards.
- **Cause.** A change needs no [confirmation](call-of-crashed-client-takes-effect-later.md) for two round trips. The round trip was that of the last renewal, which had included the partition. The leader made the same mistake with its own measurements, for a change that arrives late.
- **Fix.** The client uses the shortest of its last three round trips, and the leader the shorter of its last two.
- **Cost.** Over a round trip of more than about 25 ms, changes in a session's first second need a confirmation.
- **Test.** `LateMutationTest.OneLongRoundTripDoesNotExemptAChangeFromItsConfirmation`, for the client's part, and
  `OneSlowAnswerDoesNotExemptALateChangeFromItsNextConfirmation` for the leader's. The second fails if the leader uses only its previous round trip.
