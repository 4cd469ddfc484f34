# A drive's survey can name any group id (a lead)

- **Found by** the tester of the core fixes (a model), by reading.
- **Suspected effect.** A recovery, or a recovered manager, reserves every id up to the highest that a drive reports, so one wrong id could exhaust its memory.
- **Nothing was tried.** No way is known in which a drive gets such an id: it is in checksummed records, and a server stores a piece only for a group of its map.
