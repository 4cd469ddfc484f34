# Intact drives stayed failed after a passing error

**Found by** the assumptions tester and the operations tester (models).

- The file system below seven sparse drive files was full for a moment. All drives failed, writes gave `EIO`, and nothing
  recovered until every server was restarted.
- Drives that were enlarged online all failed.

**Cause.** Only a drive that had timed out was reopened. `ENOSPC` was a failure like any other, and so was any change of size.

**Fix.** Every failed drive is reopened. A device fails only if it has shrunk. After `ENOSPC` from below, the drive reports all of its
capacity as used, so clients get `ENOSPC`, until a test write succeeds. Its journal waits for space, for up to 10 minutes.
Drive files stay sparse.

**What failed.** Tolerating `ENOSPC` for pieces alone was not enough: the next seal or deletion needed a new journal block, and all
drives failed anyway. Reopening at once each time would let a drive that fails at every commit restart the tasks of its groups
forever, so the delay doubles.

**Cost.** A drive that fails repeatedly stays out for up to 10 minutes after its fault has ended.

**Tests.** `DriveSpaceTest.AFullFileSystemBelowTheDrivesGivesNoSpaceAndFailsNone`, `FileDrive.KeepsWorkingWhenItGrows`,
`DriveSetTest.ADriveReturnsWithItsContentsAfterAnIoError` and `ADriveThatFailsAfterEachReturnStaysOutLongerEachTime`.
