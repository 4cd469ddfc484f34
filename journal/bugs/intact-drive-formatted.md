# An intact drive was formatted

**Found by** the storage tester and the core tester (models), in three forms.

- A drive hung for a minute, two other servers were lost meanwhile, and the drive was formatted when it responded: 20 of 20
  synced files were lost.
- A server started without its drive file and created a blank one. The original was put back, and was formatted under the
  permission for the blank one.
- A device that had got an ext4 file system still had the superblock copy in its last block, and was written to.

**Cause.** The manager's permission to format was a flag by drive index that nothing withdrew, and the server preferred it to
reopening. For a drive file, the format id on the device was not compared. One superblock copy was enough to claim a device.

**Fix.** `reopen_drive` always loads first, and takes whichever drive of this server it finds. It formats only blank or corrupt
contents. The permission names a format id, is replaced by each heartbeat's reply, lapses after `down_timeout`, and is checked
again after the last read. A device whose first superblock is invalid, or that is about to be formatted, must have only journal
blocks in its first 4 MiB. A drive is reopened only after the manager has seen its failure, so that it is reconciled.

**Cost.** A block device whose journal area holds garbage needs `dcfs erase-drive`, and so does one whose superblocks give I/O
errors. A reopened drive replays its journal twice: first beside the failed store, which goes on serving reads if that fails.

**Tests.** `DriveSetTest.AHungDriveIsReopenedAlthoughItMayBeFormatted`, `ADriveThatIsPutBackIsNotFormattedInPlaceOfItsSubstitute`,
`PermissionToFormatEndsWhenItIsNotRenewed`, `ADriveReturnsOnlyAfterTheManagerHasSeenItsFailure`, and
`FileDrive.TheLastSuperblockDoesNotClaimAnotherProgramsData`.
