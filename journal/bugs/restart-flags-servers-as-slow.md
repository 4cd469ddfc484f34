# A restart of the cluster flags its servers as slow (O30)

- **Found by** a tester of the status page (a model).
- **Symptom.** For 10 s after a restart, the status listed most servers as slow.
- **Cause.** A client that was reading during the outage reported their drives as unresponsive, and retried that report until the new leader took it.
- **Fix.** The manager ignores such reports for 10 s after a server's return, which is as long as a client retries one.
- **Cost.** A drive that is slow from the start is flagged up to 10 s later. Clients avoid it regardless.
- **Test.** `ClusterRestartTest.AClientsReportFromTheOutageFlagsNoDriveAsSlow`.
