# A lone worker asks the log for the time

```sh
mvn -pl verification/simulator -am test -Dtest=ClockTest
```

**The problem.** One clock cannot tell a long outage from its own error, so a lone worker had two bounds, of 10 s and 10 minutes, and by default neither applied at a start.
One worker of two started first, a year ahead. It released a month's hold, and the log's time stayed a year ahead.

**The rule.** A worker cannot serve without log nodes, and they have clocks. With no second worker, the time is the earlier of its own and the later of two others: their median, and the cluster's last known time carried on.
The second keeps timers running if the log nodes are behind or cannot be read. The first reading is taken before the worker starts, since a first batch with a stale time would make holds that expire at once.

| way to read their clocks | |
| --- | --- |
| `LogAppendTime` on the log's topic | It needs no request, but gives [true dates](110-dates-that-no-retention-expires.md), and only the leaders' clocks. |
| The error for a record that is too old, which quotes the broker's range | It writes nothing, but parses a message, and each probe is an error in the broker's log. |
| A probe topic everywhere | Log nodes compare all their topics to find old disks, and this one would take part in that. |
| **The status port of Baton's log nodes, and else a probe topic** | It gives every node's clock, and changes nothing in their folders. |

Only the last was built. The request is one byte on the status port, so the status itself is unchanged. Its cost was not measured: three connections every two seconds, and only while a leader is alone.

**What it cannot do.** If the worker and most log nodes are ahead together, as on one host, that looks just like an outage.
