# Faults and overload on one host

## Five of each

`benchmarks/failover.sh` at e6c822b, with 8 workers on 14 cores, at 90,000 requests a second ([output](five-of-each.txt)). One
run under overload took 128,000, so that is 70%. Other work shared those cores during that run, so the true share may be
lower. All four audits passed. Times are in seconds.

| fault | hot sales resumed (target 2; 4 for the log) | p99 normal (target 10) |
| --- | --- | --- |
| `kill:hot` | 1.27, 0.23, **14.78**, 0.23, 0.28 | **not in 16**, 1.0, **14.8**, 1.0, 1.0 |
| `kill:leader` | 0.76, 0.36, 0.37, 0.32, 0.32 | 6.0, 4.0, 6.0, 6.0, 6.0 |
| `freeze:hot` | 1.11, 1.28, 1.24, 1.23, 1.18 | **11.0**, 7.0, 3.0, 3.0, 3.0 |
| `kill:log` | 0.99, 1.74, 1.15, 0.90, 0.95 | 3.0, 5.0, 2.0, 2.0, 3.0 |

"Resumed" is the end of the longest stall, whenever that came. In the third `kill:hot`, the second after the kill sold its
usual number, but sales stopped for 0.75 s some 14 s later, and we do not know why. The first shared its cores with other
work. After each run the victim returns, and in the later kills it may have held only a newcomer's small share.

We first tried this on 32 cores at 145,000 a second, with ten faults in a cluster's life. One cluster filled its disk and
the other ran out of time, so there are no figures.

## On a machine of its own

`benchmarks/failover.sh`, at scale 0.25 on 32 cores ([output](quiet-host.txt)). There were three runs of each, and not the
five that the targets ask for. The rates are about 70% of what a backlog drained at. Times are in seconds.

| commit, workers, rate | fault | hot sales resumed (target 2; 4 for the log) | p99 normal (target 10) |
| --- | --- | --- | --- |
| bc0f93b, 16, 140,000 | `kill:hot` | 1.00, 1.05, 1.02 | **not in 16**, 7.9, 10.0 |
| | `freeze:hot` | 1.26, 1.17, 1.16 | 8.0, 5.0, 5.0 |
| | `kill:log` | 1.44, 1.14, 0.94 | 5.0, 9.0, 3.0 |
| a little earlier, 12, 115,000 | `kill:hot` | no figure, 0.38, 0.80 | **not in 16**, 4.9, 5.0 |
| | `kill:leader` | no figure, 0.37, 0.46 | no figure, 5.0, 4.0 |
| | `freeze:hot` | no figure, 1.27, 1.22 | **about 11**, 6.0, 7.0 |

In the first run of each row the machine was short of its host's processors, and loading took 48 s against 31 to 36. The
earlier one was cut off before its table and its audit's verdict. All the other audits passed.
[A throttled and a starved worker](slow-workers.txt), and [cuts between workers](worker-cuts.txt), are beside it.
So are [splits in quick succession](splits.txt).

## Earlier, on a busy host

Everything below ran on 12 cores of a 32-core host whose other work kept its load between 20 and 125. That
moved the peak between about 55,000 and 71,000 sales a second, so run these again on a quiet machine.
Every audit that finished passed. The files beside this one have each second of each run.

## A kill with continuations in flight

`benchmarks/storm.py`: 8 workers and one batch of 2.4 million requests. The victim loses its disk ([output](storm.txt)).

| load | in flight, by the survivors' gauges | all had run after | all asked and answered again after | peak resident memory | wrong |
| --- | --- | --- | --- | --- | --- |
| about 90 | 1,793,030 | 15.0 s | 45.9 s | 3.1 GB on one worker, 21.6 GB on seven | 0 |
| about 100 | 1,793,087 | 18.0 s | 52.0 s | 3.1 GB, 20.3 GB | 0 |
| light, on all 32 cores at e6c822b ([output](storm-again.txt)) | 1,792,953 | 9.5 s | 26.0 s | 3.1 GB, 21.5 GB | 0 |
| light, on 18 cores at 4a84ec7 (the same file) | 1,793,068 | 10.7 s | 26.0 s | 3.1 GB, 21.3 GB | 0 |
| about 40, with the deferring scheduler ([output](storm-deferral.txt)) | 1,815,157 | 5.3 s | 27.3 s | 3.0 GB, 20.6 GB | 0 |

## Overload

```sh
bin/baton bench --workers 6 --scale 0.1 --up-flag=--worker-memory=4000 --warmup 20 --seconds 10 \
  --rate 60000,75000,150000,90000,75000,150000
```

At a load of 80 to 113, the best run below overload sold 67,806 a second. Offered 150,000, it sold 64,805 and
67,883: 91% or more of the best of any sweep, 70,841. The target is 80% ([output](overload.txt)). Queues are bounded by
count. Resident memory rose from 15.8 to 23.5 GB over the sweep, much as it does without overload, since it
includes the mapped files of a growing store.

At e6c822b, with 12 workers on all 32 cores, it sold 199,566 a second of 210,000 offered, and 192,913 of 420,000: 97%
([output](overload-again.txt)). That is one run of 8 s at each rate, and the peak may lie a little higher.

## Faults at 70% of peak

The same, with `--rate 52500,52500,52500,52500,52500 --seconds 24 --fault F@6`. Times are in seconds.
"Resumed" is the end of the longest stall, whenever that came. "No" is not within the 13 s that a run can show.

| fault | load | hot sales resumed (target 2; 4 for the log) | p99 normal (target 10) |
| --- | --- | --- | --- |
| [`freeze:hot`](freeze-hot-before.txt), before the fixes of 73a995d | 100 to 115 | **no**, 1.66, **14.64, 14.64, 15.19** | **no**, in all five |
| [`freeze:hot`](freeze-hot.txt) | 96, falling | 1.30, 1.30, 1.35, 1.12, 1.17 | 8.95, **no, no, no**, 3.97 |
| [`kill:hot`](kill-hot.txt) | 20 to 40; over 50 in the last | 0.67, 0.53, 0.62, 0.58, **2.05** | 4.97, 0.98, 0.62, 0.98, **no** |
| [`kill:leader`](kill-leader.txt) | 60 to 98 | 0.91, **15.42, 4.54**, 1.18, **3.40** | **no** in the first; the rest mean nothing |
| [`freeze:log`](freeze-log.txt) | 38 to 48 | 1.73, 1.69, 3.19, 2.10, 2.00 | **no**, 7.99, **no**, 9.00, 7.00 |

By the worst of five, only the resumptions after a worker's or a log node's freeze meet their targets.
The last `kill:hot` and the last four
`kill:leader` runs were saturated before their faults, with a p99 of 1 to 10 s, so they were not at 70%
of what the host then gave. A worker that has just returned also raises the next run's earlier p99, which
makes "normal" easier to reach. In the `freeze:log` runs the host was quieter, and backlogs drained at
80,000 a second or more, so those were probably below 70%.

We ran `kill:leader` five more times once the host was quieter ([output](kill-leader-quieter.txt)). No second had a p99
over 740 ms, and it was under 150 ms again within 6 s of every kill. The command was cut off before
its summary, so these are read from its seconds, and it has no audit verdict.

At 1,000 requests a second on 3 workers, 14 kills of a log node with its disk cost 0.89 to 2.85 s, and 14
freezes 0.90 to 2.29 s. [The journal](../../../journal/15-failover.md) has the one that cost 6.2 s.

[Cuts around a log node, and a slow log disk](log-trouble.txt), are explained [there too](../../../journal/36-log-node-trouble.md).
