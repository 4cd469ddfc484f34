# A restore locked out a server whose hardware was newer than the backup (L81)

- **Found by** a tester (a model).
- **Symptom.** A server had new drives and a new address, and started after the restore. It was refused for good. With three of them, no file was readable.
- **Cause.** A new address was accepted only with a registered drive, and the recovered manager had those of the backup.
- **Fix.** A recovered manager also accepts a drive with pieces of its lineage. The superblock binds that drive to the server's id.
- **Test.** `AServerWhoseHardwareAndAddressAreNewerThanTheBackupReturnsAfterTheRestore`.
