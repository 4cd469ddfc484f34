# A client showed an old link count during its own `unlink`

- **Found by** the metadata tester (a model).
- **Symptom.** While the response was delayed, another mount saw 1 link, and the first mount then saw 2.
- **Cause.** The shard does not recall the requester's own lease, and the client bypassed its cache only for the name.
- **Fix.** During a link, removal or rename, `stat` of the affected file asks the shard. If the name is not cached, that of every file does.
- **Cost.** A round trip for each such `stat`.
- **Still open.** The attributes of directories stay cached, because every path walk needs them, and would wait behind a stalled change:
  `test_the_link_count_of_a_directory_never_goes_back_during_an_rmdir`.
- **Test.** `test_the_link_count_never_goes_back_during_an_unlink`.
