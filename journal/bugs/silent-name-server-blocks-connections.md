# One silent name server kept new clients from connecting

- **Found by** the assumptions tester (a model).
- **Symptom.** A new mount failed after 5 s, although the second name server answered.
- **Cause.** glibc waits 5 s for the first name server in every lookup, and a process has no earlier address to fall back on.
- **Fix.** The first attempt of a lookup waits 1 s for each name server. Only if it fails does the configured timeout apply.
- **Cost.** A name that does not exist is looked up twice. A new client still needs 1 s for every two hosts while the name server is silent.
- **Test.** `test_a_new_client_connects_while_the_first_name_server_is_silent`.
