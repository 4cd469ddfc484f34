# Rollbacks that no survivor can show (L18)

## The case

Of five voters, D and E miss an entry. A and B are rolled back with their drives to before it, and C is absent. The four elect a leader, and the entry is lost.

## Why no rule fixes it

Take a second history that is the same until the moment to which A and B are rolled back. Then the power fails, C is destroyed, and the other four start. No entry was lost.
All disks of the four are equal in both histories, and C is silent in both. The second has one lost server, so the cluster must work. A rule that gives an error in the first
gives it in the second. That includes requiring an absent voter that was current while two others lagged.

So detection needs evidence outside A, B and C that was written after the entry.

| Evidence | State |
| --- | --- |
| The drives of A and B, if they are not rolled back | [Commit marks](commit-marks.md) |
| C, when it returns | Reported, [also after its removal](bugs/late-holder-is-deleted.md) |
| A later backup | `restore`, and its dry run, name the group |
| Servers that are not voters | Not built. Leaders would send them commit marks, and a cold election would have to find and ask them without a map. |
| Clients that outlive the fault | Not built. Replies would carry the log position, and a leader that lacks one would stop serving. |
