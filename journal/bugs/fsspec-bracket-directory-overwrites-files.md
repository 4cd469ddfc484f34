# A recursive copy from a path with brackets overwrote other files

- **Found by** the client tester (a model).
- **Symptom.** With fsspec 2026.9, `copy` or `get("/layers=[1,2]/run", existing_directory, recursive=True)` put the contents into the target itself instead of `target/run`. `put("d[1]/*", ...)` found nothing, and `copy("d/**", target)` made `target/d`.
- **Cause.** A single directory was left to fsspec, which takes any bracket for a pattern. Local sources had their own, simpler matching.
- **Fix.** `Transfer` pairs such a directory itself, by the rule of the installed version. Both sides share `match_pattern`, in which `d/**` never matches `d`.
- **Test.** `test_brackets_in_the_path_of_a_source_do_not_change_its_target`, run with fsspec 2022.11 and 2026.9.
