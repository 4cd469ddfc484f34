# Output errors aborted a command, or went unnoticed

- **Found by** the tester of assumptions (a model).
- **Symptom.** With standard output on a full disk or a closed pipe, long output ended in `SIGABRT`, and short output in exit status 0.
- **Cause.** `fmt::print` throws if it cannot write, and nothing checked the last flush.
- **Fix.** `set_action` turns that exception into an error, and `main` checks the flush. A recovery goes on without its output, and fails at the end.
- **Cost.** None.
- **Test.** `test_a_command_fails_if_its_output_is_lost`.
