# Credentials for teams

One key on every host could delete everything, and could not be revoked.

| Problem | Options | Choice |
| --- | --- | --- |
| The authority's key is discarded, and drives are bound to its certificate. | A second authority, whose key would need protection; registered public keys | Registered keys. They also work on existing clusters. |
| Where to refuse a key | In the handshake; at each call | At each call, with one lookup in the map. A session ticket skips the certificate, and a revoked client then gets an error that names the cause. |
| A piece names no file, and stripe ids are consecutive. | The volume id in each piece; a MAC from the shard | The MAC. The drive format stays, and a stripe can later be shared between volumes. One write token covers a range of 16,384 ids. |
| The destination of `ForwardCall` sees a server. | The relay checks the request; it passes the credential on | It passes it on, because only the shard knows an inode's volume. |
| A recovered manager may lack a revocation. | Trust the newest map of any server; suspend all keys | Suspend all. A server that was partitioned has a map that is newer than the backup, and can still predate the revocation. |

A request for an inode that does not exist must fail in the access check. Its handler could wait, and meanwhile another volume could get that id.
