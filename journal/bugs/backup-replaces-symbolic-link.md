# A backup replaced a symbolic link instead of its target

- **Found by** the operator tester (a model), by reading. A simulation reproduced it.
- **Symptom.** With FILE a link to other storage, the new backup stayed on the local disk, and the pins of the one at the target were released.
- **Cause.** The file is renamed into place, and a rename does not follow its destination.
- **Fix.** The command follows the link first, even if the target does not exist yet.
- **Cost.** None.
- **Test.** `ABackupThroughASymbolicLinkReplacesItsTarget`. A FIFO was refused all along: `ABackupDoesNotReplaceAFifo`.
