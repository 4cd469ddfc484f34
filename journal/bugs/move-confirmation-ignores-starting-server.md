# `confirm-addresses` ignored a duplicate that was still starting (L83)

- **Found by** a tester (a model), by reading.
- **Symptom.** It confirmed a move although the original was running at the old address.
- **Cause.** A server that is starting, or has another wire version, does not tell its id, and counted as silent.
- **Fix.** The command refuses while it reaches such a server.
- **Test.** `MoveConfirmationTest`.
