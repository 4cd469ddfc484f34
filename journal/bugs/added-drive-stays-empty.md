# A drive that was added by a restart stayed empty

**Found by** the operations tester (a model).

**Symptom.** If the restart took over 2 s, the new drive got no slots for ten minutes.

**Cause.** The restart counted as an outage, and no slot moves to a server that was recently down.

**Fix.** The outage in which a drive appears does not count for that drive, unless its server was unstable already.

**Cost.** A new field in the manager's state.

**Test.** `ADriveThatIsAddedDuringAnOutageTakesItsShareUnlessItsServerFlaps`.
