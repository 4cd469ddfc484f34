# A punch on servers of an earlier release raised SIGBUS in readers

- **Found by** a tester (a model), before the release.
- **Symptom.** With servers of 0.4.1, one mount punched a range and mapped it, and another wrote outside that range. Each reader of the mapping died of `SIGBUS`.
- **Cause.** Such a server queues the punch behind the other writer, so the mount releases its `LeasePin` after 2 s. Without a pin, each read in the hole failed while the punching thread waited for a page, whatever the page contained.
- **Fix.** The check follows the read, and applies only if the hole has bytes other than zeros. For pages that cannot become dirty, only the partial pages at its ends count.
- **Cost.** A read that has waited for the thread is repeated.
- **Remains.** Such a contended punch still takes 2 s until the servers are upgraded. A fault can still fail if another client writes into the hole meanwhile.
- **Test.** `test_a_punch_beside_another_writer_fails_no_page_fault`, which `scripts/test-upgrade` runs.
