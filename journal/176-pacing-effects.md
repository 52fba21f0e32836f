# 176: A rate for the whole cluster

```sh
benchmarks/faults/run.py refunds
bin/baton simulate faults --pending --seeds 300
```

## The problem

Cancelling an event sent a provider that allowed 100 calls a second about 2,200. With 190,000 refunds waiting, `baton status` found no problem.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Each of N workers gets 1/N | A backlog on one worker drains at 1/N of the rate |
| A counter in an entity | It is exact across failovers, but every grant is a logged transaction, and a permit's age is unknown when it is used |
| A token bucket at the leader | It bounds the grants. The provider counts arrivals, and any pause in between crowds them |
| **Permits from the leader, which count until a period after their response** | Chosen. The same exchange bounds the calls in flight |

Nothing is logged. A new generation rests for 1.2 s, and so does a worker that stood still or doubts its generation. Each change of workers cost the benchmark 1.4 to 1.7 s.

## A wrong guess

Holding a permit until its response gives a provider that takes L seconds only 1/(1+L) of its rate. So the first version let go at once when most responses of the last 3 s had taken over 100 ms.
It failed the benchmark, with 2,076 calls in one second. That was 5 s after the killed worker came back, and most likely its cold JVM had made a quick provider look slow.
Now a permit is always held, and its spending is dated back by the quickest response so far, less 50 ms. One quick response ends the error.

## The backlog

The index of senders does not know classes, and giving it them would change stored forms and digests. So a worker counts what it holds exactly, estimates the rest, and corrects
that with each sweep. A sweep reads recent senders first. A charge that was pending at a failover can still wait for the reading of refunds that are as recent as it is.

A full queue used to forget every effect that failed. Now it evicts one only after four failures, when its wait is over, and if others need the room.

## Runs

Three workers, three log nodes, the driver and the providers shared three cores of a host whose load average was 30 to 65. The provider allows 2,000 calls a second. Charges are timed from the client's call to the provider, as median and p99 in ms.

| run | calls a second | most in any second | charges before | while refunds are made | beside the backlog | afterwards |
| --- | --- | --- | --- | --- | --- | --- |
| the first version | 1,789 | **2,076** | 39, 74 | 151, 444 | 70, 207 | 34, 76 |
| 200,000 refunds, the leader killed | 1,842 | 2,000 | 32, 77 | 118, 323 | 35, 126 | 24, 48 |
| the async scheduler, with 20,000 refunds of one sender, 500 allowed, the leader killed, and a build on the same cores | 396 | 500 | 76, 156 | 208, 924 | too few | 50, 99 |

The refunds are made as fast as the cluster takes them, which fills those three cores. Each row is one run. A quiet host and a slow provider were not measured.
