# The mount scanned an opener's descriptors once for each file

- **Found by** the tester of the client's fixes (a model). It is a regression of [the mount's own descriptors](user-mount-cannot-open-its-files.md), and was never released.
- **Symptom.** `syncfs` took 18 s if one process had 1,000 files open and mapped. On a user's mount, another client's truncations were as slow beside a process with thousands of descriptors.
- **Cause.** Each search for a descriptor or a lease read all `fdinfo` files of the opener. Only the last result was kept.
- **Fix.** `DescriptorIndex` keeps each scan, checks an entry before its use, and scans a process at most once for each request.
- **Rejected.** `/proc/locks`: a first read took 24 to 40 ms here.
- **Cost.** A file that was opened since the last scan, or whose descriptor is closed, still costs one scan.
- **Regression**, found by the same tester. A known descriptor of the file on another mount prevented the new scan, so the size stayed old. Only one that passes the check of the device does now:
  `test_a_descriptor_on_another_mount_hides_no_opener_from_an_unprivileged_mount`.
- **Test.** `test_a_mount_does_not_scan_the_descriptors_of_an_opener_for_each_file`, whose two cases failed without the fix.
