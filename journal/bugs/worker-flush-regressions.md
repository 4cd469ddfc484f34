# Two losses in Python workers since 1eb8c84 (open)

- **Found by** a tester of the fixes (a model), on real processes. The causes are from reading.
- **A signal in `close`.** `_SyncingWriter.flush` is bytecode, so a handler can raise before the buffer is written, and the raw file is still closed.
  A script that aims at that window lost 16 and 20 of 150 files, and none before that commit.
- **A late `flush`.** `File.flush` calls `os.getpid` after the interpreter has cleared the module's globals. A destructor in a spawned worker then fails, with exit code 0.
- **Not tried.** Binding the function beforehand, and flushing in native code. The commit stays, because without it an interrupted worker loses flushed writes.
- **Test.** None.
