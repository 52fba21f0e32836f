# Sixteen machines again

## The questions

The commit by majority, the host's pipeline, longer turns under a backlog and kept work were all tuned on one host, where packets are cheap. So, on sixteen machines:

1. Does the rehearsal now end before an opening at scale 1?
2. What are the steady p99 and the peak?
3. If the hot event's worker dies once, how long is the longest wait?
