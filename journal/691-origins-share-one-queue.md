# Origins share one queue

```sh
mvn -pl runtime/engine -am test -Dtest=AdmissionWindowTest -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

On 48 noisy machines, some origins refused tens of thousands of calls a second while the cluster had room. The two worst answered 750,000 calls where most answered 1,080,000.
Their calls ran in 188 and 194 ms on average, against 165, and queued for 725 and 969 ms, against about 250. After a pause, the longest wait was twice the p90.

Each origin multiplies its [window](193-admission-by-time.md) by the target over its own latency. But nearly all of that latency is the hot host's queue, which all share.
The quick origins hold that queue at their target. One that needs 40 ms more is then always over its own, and shrinks until nothing is left. [The cube root](522-the-window-swung.md) makes its return take many seconds.

## The retries at the peak

[One host retried 69,600 calls at the peak](results/cost-of-first-fixes-0.4.1.md) where 0.4.0 retried next to none, and we suspected the fixes to admission.
By reading, none of them acts in that run. They need a post of over 128 calls, a wait of 2 s in the queue, or a window below 512.
A worker refuses there once it has gathered about 17,000 of the driver's 100,000 calls, which a starved origin does. We take that for the cause, and the fixes' extra processor time for the trigger. **That run was not repeated.**

## The options

A model had ten origins, a queue that served 100,000 hot calls a second, and one origin that took 40 ms longer. *Backlog* is the longest wait after a stop of 1 s at 250,000 a second.
The other figures are with 100,000 calls in flight: the longest queue of any origin, and the mean time under way.

| | backlog, ms | longest queue | under way, ms | |
| --- | --- | --- | --- | --- |
| as before | 2,451 | 76,200 | 160 | |
| a target that rises with the origin's own queue, from 150 to 300 ms | 1,971 | 67,700 | 154 | It needs no word from the others, but reopens too slowly |
| an even share of the positions, with one in three struck | 1,952 | 100 | 273 | Every origin seems starved, so contended loads would get more under way |
| nine tenths of an even share | 1,937 | 40,200 | 202 | |
| **an even share of the requests that ran** | 1,937 | 17,400 | 206 | Chosen |

So each batch's report now says how many of its requests ran, and `Committed` carries their sum in place of the count of positions.
The rule raises the floor that small windows already had, and keeps its bound of twice the target time. An origin whose own calls are slow therefore takes on no more than before that bound.
Bounds of three and four times changed little.

In the test, the slower origin ran 17% of an even share before, and 93% now.

## What is left

An origin that stops for a sixth of the time never runs more than its share, so it still gathers calls and refuses some. Nothing here was measured on real machines.
