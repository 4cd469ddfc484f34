# A pattern with `maxdepth` raised `TypeError` with fsspec 2022

- **Found by** a tester (a model), as a lead.
- **Symptom.** `copy`, `get` and `put` of a pattern failed if `maxdepth` was given.
- **Cause.** That version's `glob` has no such parameter, and passes it to `find` a second time.
- **Fix.** `glob` gets it only if it has the parameter, and `match_pattern` limits the depth of `**` itself.
- **Test.** `test_a_pattern_takes_maxdepth`.
