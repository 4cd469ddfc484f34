# A grown drive had only one usable superblock (partly open)

**Found by** a reviewer (a model), from reading. With the first copy damaged, the second was looked for at the new end of the device.

**Fix.** The block count in the damaged first copy is tried too.

**Open.** If that field or the magic is lost as well, the drive fails and is rebuilt. Moving the second copy when a device grows was not built.

**Tests.** `FileDrive.FindsTheSecondSuperblockAfterItHasGrown`, and for the open part `test_a_grown_drive_survives_the_loss_of_its_first_superblock`.
