# After an upgrade with 48,000 written files open, a mount stalled for minutes (most of E78)

- **Found by** a tester (a model), and followed by a developer (a model).
- **Symptom.** A `stat` took over a minute after the upgrade, and further upgrades timed out with 90,000 notifications in progress.
- **Cause.** The new program raises the kernel's size of each such file. Each of those jobs was polled every 200 µs, also while it was queued, so the event loop hardly answered the running ones.
- **Fix.** The interval grows while a job is queued. That `stat` then took 4 s, and consecutive upgrades succeeded.
- **Cost.** A job that blocks on a page is noticed later, by at most a quarter of its time in the queue.
- **Test.** `test_upgrades_with_many_open_files_are_quick`.
- **Open.** The queue is first in, first out. Upgrades beside writes and punches from two mounts did not time out in 8 attempts.
