# `chmod` on one mount stalled another's appends for 2 s

- **Found by** the client tester (a model).
- **Symptom.** A mount ran `chmod` twice on a file that it had mapped, and another mount's appends stopped for 2 s at a time.
- **Cause.** The mount [raises a size only after a thread has applied its reply](attribute-change-drops-stores.md), and took an uninterruptible sleep in the
  thread's next call for one in the earlier call.
- **Fix.** The thread's next request ends the wait.
- **Test.** `test_a_thread_in_its_next_call_after_an_attribute_change_delays_no_extension`.
