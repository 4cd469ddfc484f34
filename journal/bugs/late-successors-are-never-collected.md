# The pieces of servers that missed a restore were never collected (E103)

- **Found by** a tester (a model).
- **Symptom.** The backup listed three servers that had since been replaced, and their successors started after the restore. The files of a group gave `EIO` for good, although all pieces were intact.
- **Cause.** The survey added the late drives as former members. Those serve no read, and a group with more lost members than parity pieces got no task.
- **Fix.** A surveyed drive takes the slot of a member that is `out`, or is down and not surveyed, if its failure domain is free or has only a failed drive. That member becomes the former one.
- **Test.** `LateSuccessorTest`.
