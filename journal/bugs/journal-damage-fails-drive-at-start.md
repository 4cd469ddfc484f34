# Damage to a journal while its server was off failed the whole drive

**Found by** the fixer of [the scrub of journals](journal-damage-escapes-scrub.md) (a model), as a limit of that fix. One flipped bit in the journal of each of three
drives, while the servers were off or in the hour before, lost every stripe on those three, with all pieces intact.

**Cause.** A replay treated any invalid block below the head as the end of the drive.

**Fix.** It continues after the block. One wrong byte is corrected by running the CRC backwards. Its put records are kept if their
encoding has the block's checksum, and their pieces match their own. Deletions and seals in it are dropped,
as with an old disk. A piece that returns that way yields to any later record that has its blocks. The block is then replaced like one that the scrub finds.
A block that is unreadable at the head still fails the start, so a device that fails for a while loses no record.

**Cost.** A block with more than one wrong byte in its used part costs its pieces on that drive. On a block device, garbage without the format id in the first 4 MiB
still fails the drive, because it may be another program's header.

**Tests.** `JournalSalvage`, `LatentDamageTest.JournalsThatAreDamagedWhileAllServersAreOffLoseNothing` and
`test_journals_that_are_damaged_while_all_servers_are_off_lose_nothing`. Three tests of `DriveCorruption` required the drive to fail. They now require
the damage to be counted and the other pieces to be intact. `ACorruptDriveThatAwaitsItsSurveyIsUsedOnceItIsErased` uses damage that is still fatal.
