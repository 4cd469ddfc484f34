# fsspec's `modified` failed on Python 3.10

**Found by:** a tester (a model).

**Symptom:** It raised `AttributeError`.

**Cause:** It used `datetime.UTC`, which is new in 3.11, and no test called it.

**Fix:** It uses `datetime.timezone.utc`, and `scripts/lint` checks the types of the package for 3.10.

**Cost:** None.

**Tests:** `test_modified_needs_nothing_of_python_3_11`.
