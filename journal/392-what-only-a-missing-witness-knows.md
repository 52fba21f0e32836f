# What only a missing witness knows

```sh
mvn -pl verification/simulator,runtime/log-node -am test -Dtest='WitnessTest,ReplicaCheckTest'
```

**The problem.** [The workers' notes](350-workers-witness-every-reply.md) cover every reply. We asked whether they end two waits of the log, and whether the workers' own wait can be made safe. All three stay.

## Two lost log disks beside a whole one

Let A and B be empty, and let C hold all that any worker who can be heard has noted. Two histories lead there:

1. Nothing else happened.
2. C and those workers were cut off. A new worker took over with A and B, and acknowledged requests. It is now down, and the two volumes have failed to mount.

Its roster is on A and B alone, so nobody knows that its word is missing. To go on is right in the first, and forks the log in the second, whose records all still exist. Only an operator knows whether the disks are gone.

## Garbage at the end of two copies while the third lags

We built the rule that gives up one bad batch whatever the third holds, and leaves the rest to the workers. It is one line in `ReplicaCheck`, and ends the wait.
But the same disks follow if that batch was acknowledged, and then damaged on both (`twoBadEndsStopTheStreamIfMoreIsAmiss` fails).
Other workers note a manifest up to 25 ms after the one that replies, so only that one is sure to know of the last. A cold start gives it 2 s, if another has come with its disk.
So one late machine would turn the wait into a loss, and we took the rule out.

A safe rule must hear every member before the log goes on. That is possible, but log nodes would have to read rosters, and ask workers while Kafka is down. We did not build that.

We tried to have the workers do the hearing: the log gives up the batch, and a cold start waits for every member of the last roster. But workers cannot tell that the log gave anything up, so every cold start must wait.
One dead machine then stops the cluster after a plain power loss, and 15 of the 57 tests of `WitnessTest` fail, `theLossOfEveryWorkersDiskNeedsNoOperator` among them. We took it out.

To wait only after such a cut, the log nodes would have to keep a mark until a leader had heard everyone. That takes a new file and a new request, and could be on only once no worker of 0.3.0 is left, which log nodes are not told. We did not build that either.

## Workers on empty disks, and a log that has gone back

We made them wait for the missing members without end. No old log was served, but `theLossOfEveryWorkersDiskNeedsNoOperator` failed, and so did one other test in which a new worker takes over.
A witness that is late and one that is destroyed send the same: nothing. So any wait that ends loses to a later witness, and one that does not end needs an operator after the loss of the workers' disks. `coldStartMillis` chooses between them.
