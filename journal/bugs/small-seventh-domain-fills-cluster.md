# A small seventh domain makes a shrunken cluster full (open)

**Found by** the operator tester (a model).

**Symptom.** Eight servers of 256 MiB with 480 MiB of files were drained to six. Adding one of 64 MiB lowered the available space from 102 to 11 MiB.

**Cause.** Under seven domains, the budget does not charge the narrowing of wide stripes after two more losses, because fewer
domains than the metadata needs would remain. A seventh domain of any size ends that exemption.

**Why it is open.** Both repairs were worked out on these figures, and neither was built, because each is worse than the bug.

- Keeping the 102 MiB admits 582 MiB of files. After two losses they take 1,164 MiB at 2+2, and the survivors have 1,088 MiB. So
  redundancy would never return in a cluster that promises it.
- Charging the narrowing under seven domains too gives six such servers a budget of 476 MiB, so the drain is refused. Every
  cluster of six or seven would also be full earlier after one loss, which turns an ordinary fault into `ENOSPC`.
- Stripes of mixed widths would use the small server better, but the survivors then hold 535 MiB, which leaves 55 MiB available. That is still a fall.
- Taking the larger of the budgets with and without the small server has the first repair's flaw. The budget has no history, so it would also cut the
  reserve of clusters that never shrank.

No figure therefore keeps both promises in this case. The refusal was kept, because it loses nothing.

**Test.** `test_a_small_seventh_server_lowers_no_available_space_in_a_shrunken_cluster`, an expected failure.
