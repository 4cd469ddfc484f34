# A file that was opened during its client's own unlink was purged

- **Found by** the history tester (a model), by reading. It was reproduced in the simulator.
- **Symptom.** One thread opened a file from the cache while another thread's unlink was in flight, and the client was paused for over 3 s before the reply. Its descriptor then gave `ESTALE`.
- **Cause.** A silent session keeps the inodes whose read lease has ended. An unlink does not recall its own client's lease, so that inode did not count.
- **Fix.** The purge also spares an inode on which a silent session still has a read lease.
- **Cost.** A client that crashes before the reply to its unlink keeps that file for 5 minutes. One that crashed just after the reply already did.
- **Test.** `OpenOrphanTest.AFileThatIsOpenedDuringItsClientsOwnUnlinkOutlastsAPause`.
