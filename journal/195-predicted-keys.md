# Predicting keys from a request's arguments

```sh
bin/baton bench --workers 3 --up-flag=--worker-memory=5000 --scale 0.02 --bulk 100 --rate 70000 --in-flight 40000 --seconds 10 --warmup 20 --worker-flag=--set=asyncScheduler=true
```

## The problem

With [frames paced](194-frames-threads-and-manifests.md), the engine thread took 41 µs a sale, which was half of a worker's time. Ten of them cannot sell 380,000 a second at over 26.

| part, by a profile | µs a sale | limit |
| --- | --- | --- |
| trials | 10 | none are needed |
| the rest of the origin | 6 | 0.5 |
| visits | 4 | 1 |
| store reads, and opening homes | 4 | 0.4 |
| lending, returning and forgetting | 6 | 0.5 |
| sockets | 3.5 | 0.5 |

A trial runs the whole workflow, over objects that are not in the processor's cache, to learn two keys.

## The choice

Applications mostly name objects after a request's ID and arguments. `KeyPredictor` explains each key of a scouted request as such pieces and literals. If the patterns that most of 64 samples share would have named all the luggage, and the anchor, of seven in eight,
later requests skip their trials. One in 64 is still scouted. A wrong prediction costs a strike, and never a result.

| | workers, and sold a second | engine thread, µs a sale | trials in 100 requests |
| --- | --- | --- | --- |
| trials | 4; 51,539 to 57,549 | 40.4, 40.8, 41.5 | 114 |
| predicted keys in place of the journey too (d297139b) | 2; 59,245 | 16.8, and 2.7 of polling | 2 |
| **predicted keys, taken while the request travels** | 3; 66,920 | 24.6 | 2 |

These ran on eight busy cores, with different numbers of workers, and both later rows also have `GuessPolicy`. So they overstate the gain. By the profiles, it is 10 to 14 µs, and the journey costs about 4 µs and one more leg.
We kept the journey, since every request travelling as a continuation is part of Baton's design.

**It depends on names.** A Kestrel wallet is named after its buyer and its index. Where a cold key can only be read from the state, the workflow is scouted as before, at the old cost.
