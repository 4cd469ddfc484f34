# A grown drive had only one usable superblock

**Found by** a reviewer (a model), from reading. With the first copy damaged or wiped, the second was looked for at the new end of the device.

**Cause.** Only the first copy said where the second is. The search for foreign data also took the journal's size from the grown device, and so
mistook pieces for foreign data.

**Fix.** Journal blocks end with the drive's block count, and a format writes one such block. Both searches use the recorded size.

**Cost.** One more write at a format. A drive of 0.1.0 gains the field when its journal next passes the first 256 KiB. The format stays at version 1.

**Tests.** `FileDrive.FindsTheSecondSuperblockAfterItHasGrownAndLostTheFirst` and `test_a_grown_drive_survives_the_loss_of_its_first_superblock`.
