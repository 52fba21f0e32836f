# Where the time goes on sixteen machines

## The questions

One host has no round trips, no dear packets and no machine that is slower than the rest, and it cannot hold scale 1 beside its log. So it cannot answer these:

1. At scale 1 and 200,000 sales a second, how much of each machine's time is computing, sending, disk and waiting?
2. Which machines are the last, and why?
3. How does the opening go where each worker has cores to spare for its compiler? It has never been measured there.
4. What bounds the peak there?
