# Piece connections were authenticated only at their start

- **Found by** the design tester (a model), from the trust model's own text.
- **Symptom.** By default, whoever was on the network path could read file data, and send requests with a server's role.
- **Cause.** `encrypt_piece_traffic` was off unless set, so those connections left TLS after the handshake.
- **Fix.** Servers require encryption by default. Their requirement travels inside TLS, so it binds every client, and a trusted network needs the setting only on its servers.
- **Cost.** Two to three times the processor time for file data ([measurements](../figures-before-0.5.md#cost-of-encryption)). The benchmarks
  turn it off, so that their figures stay comparable.
- **Test.** `test_metadata_is_always_encrypted_and_file_data_by_default`.
