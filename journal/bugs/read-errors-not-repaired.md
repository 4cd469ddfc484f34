# Bad sectors were neither reported nor repaired

**Found by** the storage tester (a model). Clients read a piece that gave `EIO` ten times, and reconstructed it each time. The status
stayed `healthy`, and two later losses made the file unreadable.

**Cause.** Clients report only missing and corrupt pieces, and the server ignored its own failed read.

**Fix.** The server records the piece as corrupt and queues its repair, whoever the reader is. A passing error therefore marks intact
pieces too. They are not given up: a repair uses every readable block of a damaged piece.

**Cost.** One read error starts a scrub of the drive, as one corrupt piece does.

**Test.** `LatentDamageTest.APieceThatAClientCannotReadIsReportedAndRepaired`.
