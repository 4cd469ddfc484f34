# A drain never ended after a power cut in which a server was lost

- **Found by** the fault simulation, whose operator then learned to remove lost servers by force.
- **Symptom.** If no domain was left for the drained slots, the groups had to retire, and waited for the lost server until `remove --force`.
- **Cause.** After a power cut, an absent member is an unlisted holder: it may have the only piece of a stripe. Only its return or removal released it.
- **Fix.** For a closed group without reported stripes whose holders are all `out`, `EmptyGroupAuditor` asks the shards. If none refers to a stripe
  in the group, the holders are released. Nothing is released while garbage collection is off.
- **Cost.** Scans of the shards' stripe records while such groups exist, for at most a tenth of the time.
- **Test.** `DrainEndsAlthoughAServerWasLostInAPowerCut`.
