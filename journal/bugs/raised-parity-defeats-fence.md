# A superseded manager deleted pieces after a change of the code (L112)

- **Found by** a tester (a model), from reading the code.
- **Symptom.** Three of 15 servers were recovered with `--force`. The others ran behind a partition, and could delete nothing, until `layout.parity_pieces` was raised to 3, or a rack limit was set. They then deleted the pieces of the recovered files.
- **Cause.** The deletion quorum may lack as many failure domains as the present settings tolerate.
- **Fix.** The manager accepts such a setting only after a quorum under the old one has confirmed it.
- **Cost.** `config set` refuses these changes while deletions are suspended.
- **Test.** `SupersededSettingTest`.
