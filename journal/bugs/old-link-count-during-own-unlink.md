# A client showed old link counts and times during its own change of an entry

- **Found by** the metadata tester (a model).
- **Symptom.** While the response was delayed, another mount saw 1 link, and the first mount then saw 2. The same held for the link count and times of the directory, and for the change time of a renamed file.
- **Cause.** The shard does not recall the requester's own lease, and the client bypassed its cache only for the name.
- **Fix.** During a creation, link, removal or rename, `stat` of the directories and of the affected inodes asks the shard. If a name is not cached, that of every file and of the directory's subdirectories does.
- **Cost.** A round trip for each such `stat`, and on a mount for each path walk through such a directory. The shard answers it without waiting for a change that is stalled or in doubt. The walks of libdcfs stay cached. In one run on a loaded machine, opens in a directory in which the same mount was creating files fell to a fifth of their idle rate.
- **Tests.** `OwnChangeTest`, `test_the_link_count_never_goes_back_during_an_unlink`, `test_the_link_count_of_a_directory_never_goes_back_during_an_rmdir`.
