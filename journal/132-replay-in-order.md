# Replay in order on one worker

**To repeat it:** `bin/baton simulate faults --seeds 1000 --pending`. The counters `audited_serial_replays` and `audited_serial_replay_cuts` show it. `SerialReplay` is now `ReplayCoordinator`, and [mostly deals the work out](180-replay-side-by-side.md).

## The problem

The round scheduler replays by rounds, which go when it does. The async scheduler needs a replay that is right for any log, that of 0.2.1 included, in bounded memory. Speed can come later.

## Options

| option | why not, or why |
| --- | --- |
| A host of the async scheduler, which asks owners for loans | We agreed on this first. But an owner grants each ask at once, whatever the object's size, so fetching ahead has no bound on memory, and not fetching ahead costs a round trip for each key. Each request's record would need a loan too |
| Keep the rounds for replay only | The old scheduler could never be deleted |
| **`SerialReplay`, with messages of its own on the owners' overlays** | Nothing else runs during a replay, so it needs no holders and no stamps. A fetch names its room, and the owner stops when that is spent |

Only the third was built. The hard parts were there already: `ReplayHost` runs calls in slices within a budget, and `ReplayScout` guesses keys that the log did not bring.
They moved to `engine.replay`, with the check of digests, and both schedulers use them.

## How it is judged

Every seed of `simulate faults` ends by replaying its whole log this way, on one to four owners with delayed links and a budget of 1 KB to 4 MB. At half of the pauses for a snapshot,
it starts afresh from that snapshot, which may lie within a batch. The result must equal the cluster's disks byte for byte, with the index of timers and effects.

## Limits

Reading, fetching and running take turns, and none overlaps another. One thread runs every call. Its speed was not measured.
