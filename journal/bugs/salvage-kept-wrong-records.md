# The salvage of a journal kept records with a wrong group or layout

**Found by** the tester of the core fixes (a model). After two wrong bytes in one record, a restore created a billion groups, or a later rebuild left stripes without redundancy.

**Cause.** The first [salvage](journal-damage-fails-drive-at-start.md) trusted any record whose piece matched its checksums, which cover neither the group nor the cell size.

**Fix.** The records are encoded again, and kept only if that gives the block's stored checksum.

**Cost.** Greater damage loses all records of its block. In a full block, 1 of 4,000 such cases still passes for one wrong byte.

**Test.** `JournalSalvage.TwoWrongBytesNeverGiveAPieceAnotherKeyOrLayout`.
