# Wrappers that `gc.freeze()` had frozen were not flushed

- **Found by** a tester (a model), on real processes.
- **Symptom.** A worker exited with 0 and left a gzip stream without its data. A transaction replaced its target with an empty file.
- **Cause.** `gc.get_objects()` omits the permanent generation.
- **Fix.** The search unfreezes it first.
- **Cost.** A transaction that ends with an unclosed file undoes `gc.freeze()`. Freezing again would also freeze all garbage of that moment.
- **Tests.** `test_a_transaction_flushes_a_frozen_wrapper`.
