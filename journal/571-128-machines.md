# 128 machines

## The questions

The brief asks for 128 workers at scale 1. This engine has run there only for 15 s at half the scale, and before the commit by majority, kept work and shedding. One host cannot give 128 workers cores of their own. So:

1. Do they sell 200,000 a second for 60 s at a p99 of 200 ms?
2. How long does a worker's death then stop sales?
3. Do the workers still stampede the log, [now that they are more patient](562-patience-with-a-silent-log-node.md)?
