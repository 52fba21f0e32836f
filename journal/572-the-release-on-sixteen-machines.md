# The release on sixteen machines

## The questions

These targets are set for sixteen machines, and have no figure yet. One host cannot stand in for them, since its nodes share their cores and their disk.

1. If the hot event's worker dies in the fifth second of an opening, how long is the longest wait?
2. What does a noisy leader, hot host or log node do to the p99?
3. Does `onsale-long` give 200,000 answers a second at a p99 of 100 ms?
4. Now that parts are read ahead, how long do a backup and a restore of a billion objects take?
