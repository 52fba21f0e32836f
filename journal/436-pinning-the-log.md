# 436. The log's ID is pinned on each host

```sh
mvn -pl runtime/log-node -am test -Dtest='IdentityCheckTest,EarlierLogTest' -Dbaton.long=true
```

**The problem.** Two disks of one log and one of another may be a stray disk, which must not stop the log, or two volumes of an earlier log, which must not serve. [Dates decided](391-what-old-log-disks-give-away.md#two-disks-of-an-earlier-log), so clocks that were set back let the earlier log pass. Beside an empty third disk it always did.

| where the ID could be kept | |
| --- | --- |
| In each node's flags | It is drawn after they are written, so no default has it. |
| On the workers' disks | They have it, and refuse. But log nodes cannot ask them. |
| Beside the data folder | That is often the same volume, or a folder that the node may not write. |
| **In the host's `$XDG_STATE_HOME`, by the data folder's path** | Kept (`LogPin`). Another volume is mounted at the same path, while one address serves many clusters on a developer's machine. |

The pin holds the topics' IDs, and not Kafka's cluster ID. Those are random in the logs of 0.2.0 too, and a log that was founded by mistake on unmounted volumes has none, so it moves no pin.

**The rule.** Starting nodes outvote a disk with records only if that node's own pin names their log, and none of theirs names another. Disks that contradict a pin start only if every node has one, which is how an operator moves a whole log. New IDs no longer begin with a date.
At first no date counted at all. But every pin is outdated when a log moves to its predecessor's hosts, and two volumes that failed to mount then outvoted the third, which 0.3.1 had refused. So a disk that was written after the others is still never outvoted at a cold start.

**Cost.** Where the pin is missing, as in a new container, one stray disk keeps the other two waiting after a blackout, until it is emptied. Before, the dates usually let them go on. Two earlier disks beside an empty one then start, and only the workers refuse.

A status has no length, and other bytes follow it, so 0.3.1 would misread a new field at its end. The pin travels among the streams in which a node is behind, as a partition that no topic has.
