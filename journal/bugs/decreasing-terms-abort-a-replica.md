# A Raft log whose terms decrease aborted the server, and its fuzzer was not repeatable

**Found by** `raft_store_fuzzer`, in CI. It had passed on the same commit before: 7 of 40 runs with `-seed=1` failed.

**Cause.** `RaftStorage::describe_prefix` found the starts of terms by binary search. In a damaged store whose terms decrease, the search
ended past the last entry, and a check aborted the process.

The failure was intermittent because libFuzzer's seed does not fix its inputs. It mutates by coverage and by compared values, and both depend
on addresses. No two of the 40 runs had the same coverage.

**Fix.** `describe_prefix` compares neighbouring entries, which needs no order. It costs one pass over the retained log for each compaction or
snapshot. The fuzzers' tests now run a fixed set of pseudo-random inputs, `tests/fuzz/run_seeded_inputs.py`. These cover more than the guided runs did:

| Fuzzer | Inputs | Edges, guided | Edges, fixed inputs |
| --- | --- | --- | --- |
| frame | 20,000 | 932 | 934 |
| drive | 1,000 | 3,409 | 3,599 |
| raft_store | 1,000 guided, 5,000 fixed | 4,459 to 6,904 | 6,978 |
| rpc | 8 | 79,043 | 80,052 |

**Tests.** `RaftCoreTest.TermGapsAreListedInADamagedLogWhoseTermsDecrease`. Without the fix, `raft_store_fuzzer` failed in three of three runs, on the same input.
With it, guided runs of 10 minutes found nothing: 601,411 inputs for frames, 81,300 for drives, 236,042 for Raft stores and 258 for RPCs.
