# The commit, once spools are the default

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --rate 213000,100
```

## A leader that follows itself

When another worker dies, the leader claims the next generation itself, and then took its own spools over like a stranger.
In a harness with three real log nodes that took 13 to 18 ms: 7 for a connection, of which 5 were processor time in cold code, 3 for the seal, and 4 to 7 for three round trips of reading. The first time in a process it took 55.

| option | |
| --- | --- |
| Keep connections ready on every worker | It saves half, and costs three idle connections for each worker. Not built |
| Seal and read beside the claim | The old leader may open a spool anew in between. Not built |
| Close the spools before the claim | One more append to three replicas, which takes as long. Not built |
| **Adopt from memory** | The leader has stopped, so nothing needs fencing, and it has all that any spool can hold (`SpoolTail`) |

It also needs no spool to answer, so a worker's death beside two troubled log nodes waits only for the control stream. A leader's own death still pays the whole takeover.
