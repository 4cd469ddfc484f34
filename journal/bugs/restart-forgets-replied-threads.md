# A restart forgot the threads that had yet to use a reply (L65, E96)

- **Found by** a reviewer (a model), by reading, and the hang by the tester of the connectors (a model).
- **Symptom.** A thread got no processor after the reply to its `utimes`, the mount crashed, and another mount extended the file. The thread then set the old size in the kernel.
  After a crash just after the reply to a punch, calls on that file hung for 20 s or more if another mount kept shrinking it. By reading, a lookup that was repeated after a crash could unmount a file system that the mount had just moved.
- **Cause.** The restart log lacked the threads for which a raise waits, the thread of the last resizing request, and the vacated entries above nested mounts.
- **Fix.** The log has all three.
- **Cost.** Two more appends to the log for each create, link, attribute change, allocation and copy.
- **Tests.** `tests/cluster/mount/test_restart_state.py`. Its first test reads the mount's tables through an upgrade before and after a crash, and lists each field that may differ with its reason. A new field fails it until it is described.
  It does not compare the client's tables, and its workload leaves some fields empty.
- **Limit.** A `link` that races with the removal of another name across a crash can give a false `ENOENT`, and a truncation between its two requests `EIO`. Neither changes anything.
