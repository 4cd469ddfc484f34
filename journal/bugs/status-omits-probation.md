# The status did not show a server on probation

- **Found by** the operations tester (a model).
- **Symptom.** A flapping server took no writes and was emptied, while the status showed it `up` and `in_service`.
- **Cause.** The manager did not copy the flag into its status.
- **Fix.** The text, the JSON and the metrics have it.
- **Cost.** None.
- **Test.** `StatusNamesAServerOnProbation`.
