# The space of rebuilt pieces was granted to writers

**Found by** seed 115 of the fault simulation.

**Symptom.** Writers that were filling five servers during a rebuild took the drives to 99%, and `fsync` gave `ENOSPC`.

**Cause.** A lost slot stops counting when its task ends, up to a heartbeat before the destination reports its bytes. The fill
limit used to hide this, because it fell whenever a server went `out`.

**Fix.** Bytes that stop being lost or leaving are withheld from credit for two heartbeat intervals, like those that clients store.

**Cost.** On a nearly full cluster, a write can wait a second after a task ends or a server returns.

**Test.** `RebuiltBytesAreNotGrantedBeforeHeartbeatsShowThem`.
