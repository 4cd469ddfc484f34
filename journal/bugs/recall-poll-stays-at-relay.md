# A client's poll for recalls stayed at a relay that it had left (E141)

- **Found by** the connector tester (a model), from reading.
- **Symptom.** For up to 25 s after the client count had fallen below the threshold, each recall waited for the next renewal, up to 0.5 s.
- **Cause.** A leader announces recalls to the relay of the session's renewals. Those went directly again, while the poll still waited at the relay.
- **Fix.** The poll ends when the client stops using relays, and is repeated at the leader.
- **Test.** `RelayTest.ARecallDoesNotWaitForARenewalAfterTheClientHasLeftItsRelay`.
