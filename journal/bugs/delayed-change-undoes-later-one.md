# A delayed `volume set` or `config set` undid a later one (L145)

- **Found by** a developer (a model), from a lead of release 0.5.2 about `UpdateVolume`. `SetSetting` had the same mistake. It was shown only in the simulator.
- **Symptom.** A command's link to the leader was cut, and another server forwarded its retry. A second command then set another value. When the link returned, the first request arrived and restored its value.
- **Cause.** Neither request said which state it was meant for. A server drops a request whose cancellation arrives with it, so it takes a slow link, which the earlier test lacked.
- **Fix.** `SetSetting` has a `known_epoch`, like `SetServiceMode` and `UpdateCredential`. `UpdateVolume` has the leader's term and its count of updates, which are only in memory, so no stored command changes. The command repeats a refused request with the new version.
- **Cost.** One more round trip in `volume set`. Commands and leaders of release 0.5.2 make no such check.
- **Tests.** `DelayedChangeTest`.
