# More machines

## The questions

[Sixteen machines](144-the-whole-job-on-sixteen-machines.md) and [the model](259-async-in-large-clusters.md) leave these open, and only machines of those numbers can answer them:

1. **Do 128 machines sell 200,000 a second at a p99 of 200 ms,** as the model says? And is their peak above that of 16, now that the hot event's worker has almost no other work?
2. **With no hot event, what does each doubling from 8 to 32 machines give?**
3. **On 16 of those, does a second kill still stop sales for 10 s,** now that standbys fill from their owners?
