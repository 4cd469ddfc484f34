# The modification time advanced after the last write had returned (E163)

- **Found by** a tester (a model).
- **Symptom.** After an uninspected write that ended inside a block, `stat` on that mount showed a time that changed 15 to 205 ms later.
- **Cause.** The mount holds that block until the call has ended, and its insertion into the write buffer took the time of that moment.
- **Fix.** The request records the time, `stat` shows it while bytes are held, and the insertion keeps it.
- **Test.** `test_the_times_of_a_write_that_ends_inside_a_block_do_not_change_afterwards`.
