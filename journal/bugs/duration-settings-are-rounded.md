# `config get` rounded durations (O37)

- **Found by** a tester (a model).
- **Symptom.** `100s` was shown as `1.67 min`, so setting the shown value changed it.
- **Cause.** Settings used the three digits of the status.
- **Fix.** A duration that those do not give exactly is shown in a smaller unit.
- **Test.** `test_a_duration_setting_is_shown_exactly`.
