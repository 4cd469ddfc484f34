# A mount exits slowly while three servers are down (no bug found)

- **Found by** a tester (a model), as a lead.
- **Measured** on six servers, three of them killed or paused, in four runs. With a quorum left, the exit after `SIGTERM` took 1 s. Without one it took 6 s, and 31 s with a buffered write.
  The last two exited with an error.
- **Cause.** The final commit waits for its shard as long as any call does, and closing the session takes one more timeout of 5 s.
- **No fix was tried.** A shorter wait would drop writes that a returning server could still take.
