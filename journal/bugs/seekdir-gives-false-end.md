# `seekdir` gave a false end of the directory

- **Found by** the mount tester (a model).
- **Symptom.** After a seek to the start, a seek to a later valid position returned no entries instead of 502. So did a position from another stream.
- **Cause.** A position was an index into the names that the handle had returned. A read at offset 0 discarded them, and an unknown position counted as the end.
- **Fix.** `DirectoryPositions` keeps a name's position for the life of the stream, and reuses it when a page is loaded again, which also
  ends the growth with each seek. An unknown position is reached by listing up to it. `rewinddir` cannot be told from a seek to the start,
  so a stream that polls a changing directory drops its names once 65,536 of them were not seen in a whole pass. The first fix
  also counted a partial pass, which the client-fixes tester (a model) showed on 70,000 entries.
- **Test.** `test_directory_positions_survive_removals`, whose new cases fail without the fix.
