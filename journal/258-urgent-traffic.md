# The leader's traffic does not wait for a turn

```sh
bin/baton fleet --workers 16 --rate 100000
```

## The problem

Among 16 workers, a [paced turn](194-frames-threads-and-manifests.md) takes 4 ms. From its seal to its answers, a batch met seven of them: the host's result, the sequencer, the host again, its next result, the leader, the log's answer, and the origin.
[Shorter turns for everything](256-where-a-sale-waits.md#our-wrong-guesses) were slower on real machines.

## The options

| option | |
| --- | --- |
| Hosts ask for positions before requests come | A request could then get a position below one that was answered before it was sent. Not built |
| A thread for the sequencer | It needs sockets of its own, or else still waits for the engine's thread. It would cure three of the seven. Not built |
| **Pace only the shard** | Between its turns, the thread looks every millisecond for what is to or from the leader |

That work also goes first in a turn, and so do the hosts' jobs, which then run beside the shard. An urgent bundle takes the place of its link's next ordinary one, and a link has two in a turn at most.
A commit no longer wakes a host, unless that waits for it.

## The gain

These are the second and third second of one seed each. In the last two rows, sending takes time.

| | median, ms | p99 | positions | run | commit | frames a second, in thousands | the leader's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 83, 78 | 117, 169 | 11.1 | 4.0 | 22.1 | 74 | 9.8 |
| before, with `frameMicros=120` | 49, 51 | 77, 70 | 6.5 | 1.9 | 16.9 | 132 | 17.2 |
| **after** | 59, 64 | 117, 115 | 4.7 | 1.0 | 14.1 | 73 | 12.6 |
| after, and sending takes time | 68, 73 | 203, 123 | 6.7 | 1.2 | 16.3 | 72 | 11.7 |
| the same, if no urgent bundle replaces another | 61, 67 | 118, 144 | 6.6 | 1.1 | 15.3 | 79 | 18.1 |

So it saves about 19 ms for the same frames. The last row saves 7 more, but nearly doubles the leader's frames, and every request waits for that machine.

From 12 workers on, the leader's host is also given no objects, so that the hottest group cannot land there. With round trips of 4 ms, 2,100 events and 200,000 requests a second, that took the leader from 51 MB a second to 47.
The median stayed at 84 ms, and the p99 went from 149 and 135 to 147 and 129, which is within the noise. The hot event was elsewhere in both runs.

The admission window's target rose from 100 to 200 ms with this change. On machines whose legs alone took 65 ms, it had held the rate to 265,000 a second.
