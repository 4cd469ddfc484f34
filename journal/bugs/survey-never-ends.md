# The survey of a drive never ended if it had pieces of a wide, retired group

**Found by** the tester of the operator's fixes (a model), from reading. After a restore, a server that returned with such pieces kept the cluster `degraded`.

**Cause.** The group was given members only from drives that were up, and the cluster had shrunk below its width.

**Fix.** Drives that are not up fill the remaining slots, and count as lost there.

**Limit.** It still waits if the map knows fewer domains than the group is wide, or if the group's id was reused with a smaller width. The pieces are kept then.

**Test.** `WideGroupSurveyTest`.
