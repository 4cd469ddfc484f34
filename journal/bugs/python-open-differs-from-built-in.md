# `Client.open` differed from the built-in

**Found by:** the library tester (a model).

**Symptom:** `buffering=1` was ignored, a binary mode with an encoding truncated the file, `gzip` took a file for
read-only, `newline`, `errors` and `buffering=0` were refused, and errors had no `filename`.

**Cause:** Only a subset was implemented.

**Fix:** It takes those arguments, and checks them before it opens the file. Files have `mode`. `utime` takes `times`,
`listdir` and `readlink` return bytes for bytes, and `makedirs` accepts a final `.`.

**Cost:** A binary mode with `encoding` now raises `ValueError`.

**Test:** `tests/cluster/test_python_files.py`: `test_open_agrees_with_the_built_in`, `test_calls_agree_with_os`.
