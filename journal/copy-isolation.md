# A process without a lineage is told from a rehearsal's by its addresses

## Problem

A rehearsal has the credentials, the server ids and the drives' ids of its original. A process with a lineage ignored it. A new client, a mount's successor,
a server with an empty `directory` and a recovery command have none, and followed whichever side answered first.

## Options

| Option | Result |
| --- | --- |
| Credentials of its own for a rehearsal | Not built. It would be the strongest, but changes the runbook, and the backup and the drives carry the cluster id. |
| A configuration key for a rehearsal's clients | Not built. The servers would need it too, and existing rehearsals would stop working. |
| Prefer the original if one of its seeds answers | Not built. The rehearsal would win whenever the original is down. |
| **Follow a rehearsal only if all of `servers` belong to it** | Chosen. A rehearsal's map has no address of the original, so the result does not depend on who answers. The manual already required such lists. |

A recovery may have no map, so it takes the side of the configured servers that answer, and refuses if they are on both.

## Limits

A client that lists only machines of a rehearsal is its client. A server that does so joins it too, but is refused while its drives have the original's pieces.
