# Where the main job's time goes in release 0.6.0

## Questions for separate machines

1. On 60 machines: with ranges, sources chosen by price and the new link estimator, what do repairs and checkpoints still wait for, where the host steals time and traffic passes through tunnels? One machine shows neither.
2. On 240 machines: is the run valid, and does the answer change with size?
