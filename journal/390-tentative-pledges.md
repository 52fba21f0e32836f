# Tentative pledges

```sh
mvn -pl runtime/log-node -am test -Dtest='PledgeTest,TwoNodesTest' -Dbaton.long=true
```

**The problem.** Log node G falls silent. Seconds later R is killed, and starts on its own disk. R and the survivor S then waited for G, since they give [pledges](bugs/log-13-restart-while-another-is-down.md) only after a minute.

The wait had a reason. Let the cut move from G to S, let R and G acknowledge a record and die, and let R return on a copy of its disk from before.
R's disk and all that S has heard are then the same. Only something outside both can tell.

| option | result |
| --- | --- |
| Pledge after seconds | Tried before. R may then not go on with G, so a cut that moves stops the log. |
| Go on, and let the workers' notes object | It begins a second history while G has the record ([journal 351](351-two-waits-that-the-witnesses-do-not-end.md)). |
| S sees R's connection close with no word that the pledge is off | A proxy that closes connections forges that. Not built. |
| S saw R die too soon to have gone on with G | Safety would rest on a clock, which stands still in a paused machine. Not built. |
| **R's host remembers that R never heard G** | Built. |

**The rule.** After half a second of G's silence, R gives S a *tentative* pledge, and puts its serial in a file in `/dev/shm` (`PledgeMarker`). R ignores nobody.
But before its controller takes any message that a real pledge would drop, it deletes the file (`RaftFilter`). So if the file outlasts R, that run has behaved exactly as under a real pledge.

The next run removes the file, and starts with a serial that follows from the one in it. If S had caught up with that pledge, it now holds it, and the old protocol takes over.
No copy of a disk brings the file back, since it is only ever written to a `tmpfs`.

**What the model found.** At first a marker stayed when R went on to give G a real pledge. After a crash both peers then held one, each against the other. The marker now goes first.
With that, `PledgeTest` holds in all 4,282,879 states, which include runs of R on another host. That takes minutes (`-Dbaton.records=1`), so CI walks them without records, and takes random walks with them.
A marker that outlasts a message from G, as one on the disk could, loses records.

**Cost.** Nothing while all three answer. A pledge's holder has three new values, which 0.3.0 takes for none, so the wait ends once R and S are both upgraded.

## What must still wait

If R's host restarts, or R starts in a container with a new `/dev/shm`, the marker is gone. The two histories above are then the same in every disk and memory that R and S have, and one has a record on G alone.
So that wait can end only if old disks or moving cuts are no longer tolerated. Systems other than Linux have no such folder, and wait as before.
