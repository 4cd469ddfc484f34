# A new manager leader reported no lost stripes until its audits had ended

- **Found by** the tester of the core's fixes (a model), by reading. The recovery fixer (a model) reproduced it in a simulation, and found the second case.
- **Symptom.** After a handover, `unavailable` with 14 of 100 stripes became `degraded` with 86 stripes in all. With restored stripes in retired groups it became `healthy`.
  During the first search after a power cut, `stripes.exact` was true with a count of 0.
- **Cause.** Both counts lived only in the leader's memory, and an unknown count was taken for 0.
- **Fix.** The leader stores a count when it changes, in `GroupState.missing_stripe_count` and `ClusterState.retired_stripe_count`. Its successor starts from them.
  `stripes.exact` is false while a search has no result.
- **Options.** Calling every inherited search `unavailable` needs no field, but reports a false loss if the leader changes just after a power cut.
- **Cost.** Two optional fields, which 0.2.0 keeps and ignores. A count that a leader of 0.2.0 has left outdated is shown until the next audit ends.
- **Tests.** `MissingStripeStatusTest`, `RetiredGroupStatusTest`.
