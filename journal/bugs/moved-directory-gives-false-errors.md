# Directories that another mount had moved gave `ESTALE`, `ELOOP` and `ENOENT`

- **Found by** the history tester and the client-leads tester (models).
- **Symptom.** 2% of the `mkdir` calls on names that another mount kept exchanging gave `ESTALE`. The lookup of a former parent in its former child gave
  `ELOOP`. `getcwd` gives `ENOENT` after a lookup of the directory's old name.
- **Cause.** `d_splice_alias` (fs/dcache.c) cannot always move the kernel's one entry of a directory. The mount gave a new node only if the repeated lookup
  found the same directory, and the kernel repeats nothing after `ELOOP`.
- **Fix.** A call that creates a name gets a private node, which needs no move. Any other lookup gets a new node if the old one is above the parent.
- **Rejected.** A new node whenever the thread's last move is unconfirmed. It left 30 of 5,649 calls failing, against 45 of 4,939.
- **Cost.** A lookup that needs a move inspects its thread. A mount that may not trace it keeps the old behaviour.
- **Still open.** `getcwd`: `test_getcwd_follows_a_rename_by_another_mount`. When `fuse_dentry_revalidate` fails, `lookup_fast` (fs/namei.c) unhashes the entry with
  `d_invalidate`, and `getcwd` (fs/d_path.c) then returns `ENOENT` without a request. Only a lookup of the new name hashes it again. One by the mount before its reply
  is undone by that `d_invalidate`, and one after it races with the caller. No notification moves an entry.
- **Regression**, found by the tester of the fixes (a model). The lookup that replaced a private node counted as a failed move, so `getcwd` kept the old path for good:
  `test_getcwd_follows_a_move_whose_first_lookup_was_in_mkdir`.
  It also kept the old path after a `mkdir` below the new one. The mount now reads the call's path, and only its last name gets a private node:
  `test_getcwd_follows_a_move_whose_only_lookup_was_in_mkdir`.
- **Result.** No `ESTALE` in 6,043 calls. The first test fails only in some runs without the fix.
- **Tests.** `test_mkdir_finds_directories_that_keep_moving`, `test_a_former_parent_is_found_in_its_former_child`.
- **Renames**, found by the history tester (a model): 14 of 13,726 gave `ESTALE`. A rename between directories holds the mutex that a move of an entry needs, and its one
  repetition could meet another moved directory. Its last names now get a new node at the first attempt: `test_rename_moves_directories_that_keep_moving`.
  That left 1 of 14,080, because an exchange with a private node was recorded as a move of the node that had been there before. After both fixes, none of 129,000 failed.
- **A known name**, found by the tester of the mount's fixes (a model). After `mv latest previous; mv run latest` on another mount, `getcwd` and `..` inside `run` never
  followed, and `../result` was created in the old parent. The lookup after the revalidation of the old entry was taken for the repetition of a failed move. The kernel's
  FORGET of the first reply now tells them apart: `test_getcwd_follows_a_move_to_a_name_that_the_mount_has_seen`.
  **Cost:** such a name now gets a real attempt to move, which can fail twice. Under constant exchanges beside local `mkdir` calls, `ESTALE` rose from 1 of 6,333 other calls to 10 of 12,478:
  `test_stat_finds_directories_that_keep_moving`, an expected failure. A false error was preferred to a file in the wrong directory.
  The repetition of the same call at the same name now gets a private alias even if it finds another directory, and a second LOOKUP without a GETATTR has replaced the FORGET
  as the signal. In a test with six local callers, `ESTALE` in `stat` and listings fell from 18 of 3,453 to 9 of 13,082; with a local renamer as well, from 28 of 6,639 to 26 of 26,408.
  The rest is not explained. By reading, the kernel applies concurrent replies in any order, so the mount can be wrong about the entry's parent and miss the first failure.
- **Open.** `lock_rename` finds the ancestors in the kernel's own tree, so a descriptor of a directory that has moved gives `EINVAL` before any RENAME:
  `test_a_former_parent_can_be_moved_into_its_former_child`.
