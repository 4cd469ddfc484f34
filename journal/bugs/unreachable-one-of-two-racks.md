# An unreachable one of two racks stays up (E75, open)

- **Found by** a reader of the code (a model), and since reproduced in the simulator.
- **Symptom.** With one of three racks `out`, the second accepts no connection from the first, and stays `up`.
- **Cause.** A server is unreachable if three probers agree, and at most two are in one rack.
- **Why it stays.** With two racks, the servers observe exactly the same in a one-way cut between them, which must mark no server `down`. Clients may then reach both racks, and have full service.
  Marking one rack `down` would leave N domains for stripes of at least P + 1 pieces, and so stop all writes. Only the clients could tell the cases apart, and a client must not be able to mark servers `down`.
- **Test.** `RackOutageKnownIssueTest.AnUnreachableOneOfTwoRacksIsDown` is the expected failure.
