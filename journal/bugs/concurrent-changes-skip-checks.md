# A code change and a drain could each pass a check that they fail together

- **Found by** the operator tester (a model), by reading. A simulation reproduced it.
- **Symptom.** On seven servers, `config set layout.parity_pieces 3` and a `drain` at the same time both succeeded, which leaves six domains for seven replicas.
- **Cause.** Only changes of mode waited for each other. A setting was checked against a state that lacked a change in flight, and the reverse.
- **Fix.** One lock covers the check and the commit of both.
- **Cost.** None.
- **Test.** `ADrainAndACodeChangeAreCheckedAgainstEachOther`.
