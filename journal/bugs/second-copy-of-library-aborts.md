# A second copy of libdcfs aborted its process (U18)

- **Found by** the client tester (a model).
- **Symptom.** A process that loaded libdcfs from two paths, such as the Python package's and the system's, aborted in `dlopen`.
- **Cause.** The static initializers of each copy registered the schemas and the extension `feature_level` with the shared libprotobuf, which aborts at a duplicate.
- **Fix.** A client needs no descriptor, except for the names of its methods. The linker redirects the two registrations and `Message::GetTypeName` to `library/protobuf_registration.cpp`, which
  takes the name from the C++ class. One copy of an earlier release can be loaded beside it. The lite runtime would have needed a second build of the client, because the servers use reflection.
- **Cost.** It names three symbols of Protobuf 3.21. With another version the redirection has no effect, and the test fails.
- **Test.** `test_a_process_can_load_two_copies_of_the_library`, which connects, locks, writes and forks with both.
