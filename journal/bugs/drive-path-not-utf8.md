# A drive path that is not UTF-8 stopped a server's heartbeats

**Found by** the assumptions tester (a model). When such a drive failed, the manager rejected every heartbeat of its server as malformed.

**Cause.** The failure's text contains the path, and was a protobuf `string`, which must be UTF-8.

**Fix.** Such texts are `bytes`, which has the same encoding: in heartbeats, the manager's state, inventories and task results.

**Test.** `MembershipTest.FailureTextsNeedNotBeUtf8`.
