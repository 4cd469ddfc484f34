# Probation and maintenance leave too few racks for a stripe (E82)

- **Found by** a tester of release 0.5.0 (a model).
- **Symptom.** With racks of 5, 2 and 1 servers, the last on probation or in maintenance, the loss of the second rack made writes give `EIO`.
- **Cause.** Both rules lapse when the other servers are too few, but they counted servers and ignored the rack limit, which new stripes obey since that release.
- **Fix.** They also lapse if, after the further losses that each allows for, the other servers may hold no stripe within the limit while all running servers do.
- **Cost.** The only server of a rack that the stripes need takes writes although it flaps.
- **Tests.** `UnequalRackTest`.
