# Deployment: devices, the package and encryption

## Which devices may be formatted

Until block devices were tried, every drive was a file that the server had created. The rule was: a drive with unknown
contents is refused, unless the cluster has used that index of that server before. Then it counts as overwritten, and is
formatted once its rebuild has ended. That heals a damaged file without an operator.

On devices the rule destroys data. A test gave a drive's name to a loop device with ext4 and restarted the server. The log
said `was reformatted` two seconds later. A reboot that renames `/dev/sdb` is enough for that, and so is a replacement drive
that is not new.

| Option | Verdict |
| --- | --- |
| Never overwrite unknown contents | An overwritten drive file would then wait for an operator, although nobody else can own it. |
| Probe for signatures with libblkid | Not built. It misses contents without a signature, and a piece that holds a disk image could match one. |
| Read the whole device | Hours for each drive |
| Overwrite only a regular file of exactly `drive_size`; require anything else to be zero in a sample | Chosen |

The sample is about 70 MiB. Data that lies wholly between its windows is missed. Because `wipefs` does not make a device pass,
`dcfs erase-drive` zeroes the same windows. One case remains: a drive of this very server whose last block has survived
another program's format is still recognized by that copy of the superblock.

Other changes for devices:

- The check that the path still names the open file failed a healthy device when its symbolic link went away. It now applies only to
  files, where it means that the contents will be gone at the next start.
- A device that was missing at the start stayed failed until the manager allowed a format, and then lost its contents. It is now
  opened again every few seconds. A request to format applies only to the drive that failed, not to another of the server's
  drives under its name.
- A mistyped path gave a running server with a failed drive, which the cluster had no record of. It now stops the start. With
  `drive_size` set, a missing path under `/dev` would have become a file in memory.

Sectors of 512 and 4096 bytes needed no change, because all I/O was already in aligned blocks of 4 KiB.

## The package

CPack rather than debhelper: the install rules are needed anyway, and the rest is 15 lines. It is one package, because servers
and clients are one program. lintian reports that the package has no copyright file or Debian changelog, and that the library
has no package of its own. Completion asks the program (`dcfs complete`), and the manual is printed by it during installation.

`mount -a` recognizes a mounted entry by its source, so the mount's source is now the configuration file and no longer `dcfs`.

The guide's commands were extracted from it and run on six separate machines, each a minimal Debian 12 under
`systemd-nspawn`, with loop devices of both sector sizes and no `fusermount3` on the servers.

| Step | Result |
| --- | --- |
| A drive with ext4 | Refused. `erase-drive` competes with the restarting unit, so the guide says to stop it. |
| First mount | Wrong: `systemctl restart remote-fs.target` does not wait for a `nofail` mount, and `df` showed the root file system. |
| Five servers | Store three copies, which the guide had not said |
| A device shrinks to 0 bytes | Failed by the next check; 124 MiB rebuilt in 1.0 s; replaced in maintenance mode; refilled |
| Two names exchanged | Nothing rebuilt |
| A name changed | 130 MiB rebuilt; the drive returned after the configuration was corrected |
| Power-off and boot of all six | Units and mount came up; the file compared equal |

Those kernels had no autofs, and udev did not run. The guide was therefore also followed in one QEMU machine with Debian's kernel 6.1
and five servers: automount, `dcfs-monitor`, a reboot that turned `/dev/vda` into `/dev/vde`, and removal of the package. An access
before the servers were up gave `ENODEV`, and the next one mounted.

`scripts/demo` ran as an unprivileged user on 2 cores, which other work shared: exposure 35.4 s, limit ratio 1.02, no wrong byte.
It missed the p99 goal, at 3.08 against 1.5. Its memory was limited only by a `/dev/shm` of 12 GiB.

## Encrypting piece traffic

Six runs each, alternating in pairs, on an idle machine; [performance.md](figures-before-0.5.md#cost-of-encryption) has the table. Encryption adds
about 2 CPU-s/GB to reads and to writes. The servers' part of a read through libdcfs grows from 0.34-0.43 to 1.40-1.69 CPU-s/GB.
libdcfs loses 55 to 75% of its rate, probably because its one network thread does all of the work. A mount, with three transfer threads, loses 20 to 40%.

It stays off: storage networks of training clusters are usually private, and processor time limits throughput already. The price is in the
trust model. The profile was not taken. `TlsStream` makes one system call for each record of 16 KiB, and cannot use `sendfile`; kernel TLS was not tried.
