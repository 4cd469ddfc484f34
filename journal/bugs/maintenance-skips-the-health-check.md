# `maintenance enter` succeeded on a critical cluster

- **Found by** the operations tester (a model).
- **Symptom.** With one server of a rack in maintenance and two failed servers in other racks, `enter` passed for a second server of that rack,
  and for the first one again. The stop that followed made stripes unavailable.
- **Cause.** A domain in maintenance excused every fault, and an unchanged mode was not checked. The check also missed a drive with a pending
  scrub, a server that had died within the down timeout, and a failure during the handover of leaders.
- **Fix.** Only slots and voters in the server's own domain are excused, and every request is checked. The command first waits for a heartbeat
  of each server, and repeats the request after the handover.
- **Cost.** `enter` takes up to one heartbeat interval longer.
- **Tests.** `EnterIgnoresOnlyTheFaultsOfItsOwnRack`, `EnterIsRefusedAfterAFailureThatIsNotDetectedYet`.
