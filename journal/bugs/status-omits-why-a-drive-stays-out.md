# The status did not say why a replaced drive stayed `out` (E166)

- **Found by** a tester of release 0.5.2 (a model), as a lead.
- **Symptom.** A drive file was replaced by a copy of another drive. The server refused it, and the status advised replacing it.
- **Cause.** Heartbeats had only the drive's first failure. The errors of the attempts to reopen or reformat it went only to the log.
- **Fix.** The last of those is in the heartbeat and in the drive's fault.
- **Test.** `test_the_status_says_that_a_drive_file_is_a_copy_of_another`.
