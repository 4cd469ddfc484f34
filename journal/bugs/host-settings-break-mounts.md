# Settings of the host broke connections, mounts and the monitor (O31, partly open)

- **Found by** a reviewer (a model), by reading. The test kernel has no kTLS, allows writes to mounted devices and sends releases asynchronously, so the tests check dcfs's side only.

| Setting | Cause | Fix | Test |
| --- | --- | --- | --- |
| `Options = KTLS` in openssl.cnf | The context inherited it, so the kernel would wrap each record in TLS | The option is cleared | `OpensslConfigurationTest` |
| A kernel that waits for the release of a `fuseblk` mount | The event loop can drop the last reference to a directory, and only `RELEASE` was answered while it was blocked | `RELEASEDIR` is too, and a successor repeats it | `ReleaseResponderTest` |
| `bdev_allow_write_mounted=0` | The loop device was open for writing during mount(2) | It is opened again for reading | `LoopDeviceTest` |
| `client.pem` is revoked | The monitor's unit loads no other key | The runbook has the override | `test_the_packaged_monitor_outlasts_the_shared_client` |

- **Open.** Before Linux 6.18 the mount must write to its loop device to receive `syncfs`, so the error now names that parameter. `fs.fuse.max_request_timeout` ends any connection with an older request, and no reply can tell the kernel to wait again.
  `fs.fuse.default_request_timeout` could be raised in the reply to `INIT`. That was not built, because a test would have to change it for the whole host.
