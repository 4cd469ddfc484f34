# Data that is stored again has no space (E105)

- **Found by** `fault_simulation --volumes --teams`, with seed 2030075 on release 0.5.0.
- **Symptom.** Clients filled a cluster during a third loss. After a server had returned, `fsync` of accepted writes waited 200 s and gave `ENOSPC`, and a read that needed them timed out.
- **Cause.** Credit ended when a stripe was stored. While full drives stalled a file's first stripe, its later ones stayed uncommitted. A task then closed their id range, the servers deleted them,
  and the ledger granted that space to other writes. The clients had to store over 50 MiB again, without credit, and the stored bytes ended above the budget.
- **Fix.** A client declares the stripes that are uncommitted for 2 s as credit again. Holding all credit until the commit was rejected, because it would count every stream's last second twice.
- **Cost.** Those stripes count twice while their commit stalls, so a nearly full cluster refuses other writes earlier.
- **Tests.** `UncommittedCreditTest`. Its scenario failed in 5 of 10 seeds before the fix and in none after it. The seed above passes on release 0.5.0 with only this fix.
