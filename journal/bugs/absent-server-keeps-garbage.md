# A server that was paused kept deleted pieces

**Found by** the core tester (a model). Files were deleted while a server was paused, and the shard changed its leader. The server then
kept their pieces until its next restart or scrub.

**Cause.** The sweep after an absence tells the shard when the server last had every deletion, which spares lookups. The server
advanced that time whenever its own map showed it as up, and a stale map always does.

**Fix.** The time advances only to that of a heartbeat whose reply the map has caught up with.

**Test.** `DriveSpaceTest.AServerThatWasCutOffAcrossAShardFailoverDropsItsGarbage`.
