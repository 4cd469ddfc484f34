# A rack that is new or returns empty takes whole stripes

- **Found by** a tester (a model).
- **Symptom.** A rack of three returned to a cluster that was 85% full. Each of 12 new files had over N pieces in it, and was unreadable after the rack's next loss. The health was `healthy`.
- **Cause.** The reference fill was that of the emptiest servers, which were all in one rack, so every drive of the other racks counted as full.
  `choose_members` then ignored the limit, so that "too few racks never stop writes". The ledger counted the empty rack's space, which only such stripes could use.
- **Fix.** A group is never created above the limit. One that gets there, by a rebuild or a change of the limit or of a rack, is not writable, and the manager closes it,
  which also stops older clients. The reference fill, `df` and credit take their domains from `RackSet`, and credit must fit after the loss of a rack.
  Stored stripes above the limit make the cluster `degraded`, move as rebuild traffic, and may use the rebuild reserve.
- **Cost.** Writes wait while the writable racks cannot hold P + 1 pieces, which takes more than the promised losses. Setting the limit on a filled cluster closes most groups, so the table
  can double, and its moves now compete with clients as a rebuild does.
- **Tests.** `RackSpaceTest.ARackThatReturnsEmptyGetsNoWholeStripe`, `TheAvailableSpaceBesideANewRackIsWritableWithinTheLimit` and `StripesAboveTheLimitAreNotHealthyAndGetNoWrites`.
