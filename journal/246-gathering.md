# Workflows whose hot objects are always new

```sh
journal/prototypes/model/run.sh signup 600000
journal/prototypes/model/run.sh metering 600000
```

## The problem

On a quiet host, rounds answered 154,000 requests of `signup` a second and the async scheduler 74,000. For `metering` it was 133,000 and 84,000.
Their contested keys last a fraction of a second. Each began on the host beside its owner, and was done with before it had found the others. A request of `signup` cost 3.4 grants, 3.0 recalls and 0.65 moves.

## The choice

| option | |
| --- | --- |
| Any request with two contested objects goes to the highest host | So would all 2,100 events when a sale begins. Not built |
| A few requests keep going the usual way, as probes | They would find their objects gathered, so it would never end. Not built |
| **An origin follows where hosts keep sending a workflow, for a term** | It needs three windows of 128 ms, and ignores a queue that was sent before them. All origins begin anew each 16 s, by the log's time |

Rates are thousands a second, in single runs of [the model](244-why-hot-events-collapsed.md). Each row adds to those above it.

| | `signup` | `metering` |
| --- | --- | --- |
| before | 53 | 99 |
| `Gathering`; less reading ahead for short runs of keys; a budget of time for fruitless looks ahead | 77 | 167 |
| A first run stops at a key that others wait for | 84 | 189 |
| `Keeping` takes luggage when it arrives, and not when its request has ended | 106, 115 | 218, and later 110 |
| Origins do not name what the host will have anyway | 137 | |
| With [the next page](247-groups-that-seldom-meet.md) | 163 | 76 to 94 |
| A workflow that gathers goes by rank, and not by weights | | 195, 217 |
| As kept: a queue that was sent earlier does not count | 148, 128 | 143 |

At the fifth row, real workers on the quiet host gave 89 for `signup`, which still loses, and 177 for `metering`. They have not repeated the later rows. `metering` varies most, with 2 to 23 misses in 100 requests.

## What failed, and our wrong guesses

- Sending everything to one host, and nothing else, left `signup` at 53. Handles end in 1 to 8, which looked like a scan, and cost 1.6 useless fetches a request.
- When `metering` fell back, we blamed the handing over of its regions, and then the choice of anchors. With either undone it still gave 84 to 107.
  A tenant on a low host outweighed each region's new bucket, and drew it down.

## What is left

A workflow that gathers has one thread, although the four regions of `metering` never meet. A sixth of that thread's time in `signup` goes to the stack traces of `AlreadyExists` and `NotFound`.
