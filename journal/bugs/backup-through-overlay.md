# A backup into an overlay was stored in the cluster (L136)

- **Found by** a tester (a model).
- **Symptom.** With the overlay's upper directory on a mount, the backup succeeded, released the previous one's pins, and would have been lost with the cluster.
- **Cause.** Only a path on a FUSE file system was probed.
- **Fix.** On an overlay, the command creates a file, and asks the cluster for an inode with that file's number and change time.
- **Test.** `test_a_backup_into_an_overlay_is_refused_if_its_upper_directory_is_in_the_cluster`.
