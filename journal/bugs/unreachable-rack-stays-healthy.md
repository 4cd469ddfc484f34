# An unreachable placement rack stays healthy

- **Found by** a tester (a model).
- **Symptom.** The data ports of a rack of four were blocked. Its servers stayed `up`, nothing was rebuilt, and one more loss made 5 of 24 files unreadable. A cut between two racks marked three healthy servers `down`.
- **Cause.** The failure detector counted each server as a failure domain, so one rack looked like a widespread overload. The ring of probers was in the order of ids, so with consecutive ids
  most servers were probed only from their own rack, or only from the previous one.
- **Fix.** `count_failure_domains` counts a rack as at most N domains, for probes, late heartbeats and mass failures alike. The ring interleaves the racks, and a server has at most two probers in any other rack and
  one in its own. The manager also counts at most two reports from a rack, because older servers keep the old ring.
- **Cost.** The loss of most, but not all, servers of a rack is no longer a mass failure, so it is rebuilt after the ordinary grace period.
  With only two racks in service, an unreachable rack cannot be told from a cut, and stays `up`.
- **Tests.** `ConsecutiveRackTest.AnUnreachableRackIsRebuilt` and `ACutBetweenTwoRacksMarksNoServerDown`.
