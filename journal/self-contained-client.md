# A client that needs only glibc

## Problem

The package named Debian 12's library packages, so Debian 13 refused it. The wheel loaded the system's libstdc++ before conda's newer one,
and `import torch` then failed.

## Options

| Option | Result |
| --- | --- |
| Link statically | Debian has no archives of ISA-L, spdlog, fmt or toml++, and its `libprotobuf.a` has 34 local-exec TLS relocations, which a shared library cannot have. conda-forge's archive was available only for Protobuf 6. It would also compile the client a second time in CI. |
| Copy the libraries under new sonames, as auditwheel does | Not tried. A Protobuf in the global scope would still interpose, and two copies of libstdc++ share their unique symbols. RHEL 9's libstdc++ is too old to use instead. |
| `RTLD_DEEPBIND` | Not tried. It bypasses a preloaded allocator, and does not help C programs. |
| New sonames, and a prefix on every symbol | Chosen. It takes 28 s after an ordinary build on a busy machine, and gives a tarball of 21 MB. libfuse stays a replaceable file. |

Three things needed more than glibc 2.34: the wrappers of `fsopen`, `fsconfig` and `fsmount`, now direct system calls; Debian's libstdc++
(`arc4random`), replaced by conda-forge's; and Debian's libgcc_s (`_dl_find_object`). The host's libgcc_s is used, because glibc loads it
for `pthread_exit`, and a process must have one unwinder. Debian's patchelf 0.14 cannot rename symbols, so that comes from conda-forge too.
