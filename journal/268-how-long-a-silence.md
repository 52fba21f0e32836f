# How long a silence

**To repeat it:** run `bin/baton bench --out DIR`, and add up `baton_silences_over_total` in its result. Each count is a peer that answered only after so long, and so a failover that such a limit would have caused in vain.
One pause is counted by each worker that saw it.

## The problem

A freeze or a cut may cost 1 s. The limit of 800 ms, with up to 100 more until the next ping, left nothing for the recovery. But a paused worker cannot be told from a frozen one,
and a false failover costs a pause, new standbys, and a second pause when the worker returns. Safety never rests on the limit, since the control log fences an old leader.

## What we knew

Virtual machines with up to 25% of their time stolen pause for 100 to 300 ms. In two runs on 16 of them, the longest delays of a frame were 420 and 492 ms, and an engine's thread stood still for 473 ms while it loaded classes.
Nobody was suspected at 800 ms. Those are upper bounds on silences, since another thread answers pings.

Four workers that overloaded five cores for 42 s counted 18 silences of 100 ms or more, one of 200, and none of 300.
16 machines, in 66 measured seconds at 200,000 a second or more, counted 107 of 100 ms, two of 200, and none of 300. They suspected only the worker that we froze, after about 0.5 s.

| limit | false failovers | a freeze costs, with a recovery of 0.45 s |
| --- | --- | --- |
| 200 ms | one or two a minute | 0.7 s |
| 300 ms | none seen, but no room for a pause of 300 ms | 0.8 s |
| 500 ms | none seen, but only 8 ms to spare on cold workers | 1.0 s |
| 800 ms | none seen | 1.3 s |
| **500 to 800 ms, by the evidence** | none seen | 1.0 s while calm, and 1.1 after a pause of 300 ms |

## The choice

`SilenceLimit` is twice the longest silence that a peer has come back from in the last 30 to 60 s, within 500 and 800 ms. It stays at 800 until the cluster has been busy for ten seconds.
Calm while idle proves nothing: the longest pauses come when a sale opens on cold code, which is also when a false failover hurts most.

A rare long pause, such as a full collection after a calm minute, meets the short limit. `--set silenceMarginMillis=0` keeps the long one. **No loaded half-hour has been run.**

Quicker pings would gain 40 ms on average, but make a pause look longer by as much. So they are the same as a lower limit.
