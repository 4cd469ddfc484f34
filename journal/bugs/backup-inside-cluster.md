# A metadata backup could be written into the cluster itself

- **Symptom.** `dcfs metadata backup MOUNT/file` succeeded. The file is unreadable exactly when it is needed, and the command released the pins of the previous, usable backup.
- **Options.** Refusing every mount of type `fuse.dcfs` would also refuse another cluster, which is a good destination. The mount's source names a
  configuration file that the command may be unable to read.
- **Fix.** On a FUSE file system, the command creates a file with a random name beside the destination, and looks that name up in its own cluster.
- **Open.** A mount that is exported again, as through NFS, is not recognized.
- **Test.** `test_a_backup_into_the_cluster_itself_is_refused`.
