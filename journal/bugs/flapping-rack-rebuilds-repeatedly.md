# A flapping rack is rebuilt repeatedly

- **Found by** a tester (a model).
- **Symptom.** With N equal to P, six pauses of a rack rebuilt 2.1 to 2.7 times its data, and copied as much back.
- **Cause.** A rack outage was exempt from the downtime score, and so also from its minimum, which keeps slots from moving back. A mass failure had the same exemption.
- **Fix.** Such an outage still adds nothing to the score, but raises it to the minimum if anything was rebuilt meanwhile. A leader that cannot know assumes so for a rack, and not for a mass failure, which is usually a power cut.
  The same pauses now rebuild 0.66 times the data, all in the first one.
- **Cost.** A rack that was rebuilt is refilled 10 grace periods after its return. It is refilled at once if writes or a rebuild lack space without it: the fault simulation showed `ENOSPC` when a second rack was lost meanwhile.
- **Not changed.** A slot above the rack limit moves into a returned rack at once, because redundancy comes first.
- **Test.** `RackOutageTest.AFlappingRackIsRebuiltAtMostOnce`.
