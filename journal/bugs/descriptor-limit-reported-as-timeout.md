# libdcfs reported the descriptor limit as a timeout

- **Found by** a fault tester (a model).
- **Symptom.** A process that had too few descriptors for its connections got only timeouts.
- **Cause.** A socket that could not be created counted as an unreachable server.
- **Fix.** libdcfs raises the soft limit, and the error names the hard one.
- **Cost.** The process's soft limit changes.
- **Tests.** `test_read_error_names_the_hard_descriptor_limit`, `TcpTransportTest.TheDescriptorLimitIsRaisedAndNamedInErrors`.
