# Root squash refused the trash to a user with group 0

- **Found by** a tester (a model).
- **Symptom.** `dcfs trash add` of an own file failed.
- **Cause.** The shard treated a member of group 0 as root.
- **Fix.** It removes that group from the request.
- **Cost.** None.
- **Test.** `test_a_user_with_group_0_moves_a_file_to_the_trash`.
