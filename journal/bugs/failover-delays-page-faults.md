# A failover beside a silent client delays page faults (E69, open)

- **Found by** the audit, on real processes.
- **Symptom.** A read through the page cache takes 3.6 s, against a bound of 2 s.
- **Cause.** A page of a file that is open for writing needs a write lease, because the kernel reports no store. A new leader does not know the old read leases, so it grants none until the silent client has expired.
- **Fix.** None was built. An earlier grant would let that client read stale data, unless each read lease were logged.
- **Test.** `test_a_failover_beside_a_silent_client_delays_no_page_fault_by_over_2_seconds`, an expected failure.
