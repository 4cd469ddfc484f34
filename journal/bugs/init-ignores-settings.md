# A repeated `init` ignored `--set`

- **Found by** the tester of the core's leads (a model).
- **Symptom.** `init --set layout.parity_pieces=3` on a formed cluster printed success, and changed nothing.
- **Cause.** The manager applies the settings only at the first initialization, and the command did not look.
- **Fix.** `init` compares the cluster's settings with the requested ones, and fails with the `config set` command to use.
- **Cost.** None.
- **Test.** `test_a_repeated_init_refuses_other_settings`.
