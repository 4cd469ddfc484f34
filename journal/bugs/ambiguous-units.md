# Ambiguous quantities were misread without an error

- **Found by** reading (by models).
- **Symptom.** `scrub.interval=1M` meant one minute, `10Gb` ten gigabytes, `1 30m` 130 minutes, the bandwidth `0.5` no limit, and `--server 010` server 8.
- **Cause.** The parser removed letter case and all spaces, and rounded down. CLI11 reads a leading zero as octal.
- **Fix.** The first four are refused, and integers are decimal. Requiring the exact letter case would also have refused `512mb` and `10S`, which nobody misreads.
  A setting that is already stored keeps its meaning.
- **Tests.** `UnitsTest`, `StoredSettingTest` and `test_an_integer_with_a_leading_zero_is_decimal`.
