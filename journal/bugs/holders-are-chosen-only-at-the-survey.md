# The pieces of servers that started during a restore were never collected (E130)

- **Found by** a tester (a model). It is the third form of [E103](late-successors-are-never-collected.md).
- **Symptom.** Three servers were replaced after the backup. Their successors were surveyed while the old ones still counted as up, or were down and surveyed. Files gave `EIO` for good, although all pieces were reachable.
- **Cause.** A holder took the slot of a lost member only at its survey, and only if its failure domain was free.
- **Fix.** The manager repeats the choice each second, for each group that has former members and lacks more members than parity pieces. It is a maximum matching of slots with failure domains. A member that is only down gives way if the group may lack pieces.
- **Cost.** A stale former member can take the slot of one that is `out`. The displaced drive keeps its pieces.
- **Test.** `EarlySuccessorTest`.
