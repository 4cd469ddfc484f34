# The changes of a lossy client delayed readers

- **Found by** the tester of the history fixes (a model). It was a regression of [the confirmation of waiting calls](killed-process-call-destroys-later-synced-file.md).
- **Symptom.** With 25% packet loss on a client that called `chmod`, a healthy reader waited for up to 2.8 s. From reading: a lost answer to a confirmation was never asked for again.
- **Cause.** A retransmitted request was confirmed while it held its claims, and the leader asked only once.
- **Fix.** A request that arrives late is confirmed before it takes its claims. An unanswered question is repeated after 3 s, and then after twice as long.
- **Cost.** A change that has waited at the shard, as for a recall of over 25 ms, is still confirmed under its claims. Giving them up would let contention starve it.
- **Test.** `ImpairedClientTest.TheChangesOfALossyClientDoNotDelayAReader` (2.6 s before, under 0.15 s now), `ManualSessionTest.ALeaderRepeatsAConfirmationRequestWhoseAnswerIsLost`.
