# What the scheduler keeps across generations

**To repeat it:** `LessonsTest`, and `bin/baton fleet --workers 10 --rate 100000 --runs 2 --kill`.

## The problem

We expected the stop of a planned change to lie in its protocol. In simulated time, with ten workers at 200,000 checkouts a second, the last snapshot, the claim, the roster and the restore took 23 ms together.
Then 180 ms passed before batches of calls flowed again, and the longest wait was 287 ms. The new generation was finding its busy objects, and their hosts, and the keys of each workflow.

On the 32-core host, before any of this, a join, a leave and a deploy stopped answers for 0.03 to 0.08 s, though those changes may have come after the measured seconds.
Four workers on three crowded cores had gaps of 0.09 to 0.13 s. So the protocol was left as it is.

## The options

All figures are the longest wait in ms around one planned change, in simulated time, with ten workers and round trips of 0.2 ms. Each is one seed. Simulated time has no compiler, and no processor cost but for sending.

The first design kept the origins' hints of busy objects, and told each owner that they were hot. At 200,000 checkouts a second:

| kept | longest wait |
| --- | --- |
| nothing | 287 |
| hints, predicted keys, which workflows go to hosts, and which classes are not guessed | 155 |
| the same without the guesses; without the workflows; without the keys; without the hints | 169; 176; 188; 308 |
| all four, and admission's window | 180 |
| the window and all else, but no hints | **1,497** |

**So the window is not kept,** against the plan. Its slow start is what lets hosts fetch before the backlog arrives, and without that they thrash. The guesses gained too little for their code.

That design landed, and was wrong. TPC-C went from 334 ms to **914**, and the stadium from 140 to 425. A hint can only send an object to the host beside its owner, so objects that are used together were scattered, and all were called hot at once.

The owners know where each object was. In the second design an owner lends each hot object to its last host as the generation begins, as if that had asked, and keeps its counts. The objects of a host that has gone move to one other, together.
With that, the origins' hints only did harm (507 to 1,238 ms for TPC-C), and were deleted. Without the predicted keys, checkouts take 133 ms in place of 97.

## The result

| | nothing kept | hosts' objects, keys and workflows kept |
| --- | --- | --- |
| checkouts, 100,000 a second | 184 | 97 |
| the same, after a kill | 763 | 138 |
| chains, 30,000 | 151 | 66 |
| the stadium, 30,000 | 140 | 122 |
| TPC-C, 30,000, two seeds | 334 and 335 | 337 and 399 |

**TPC-C gains nothing,** and one seed lost. Its hosts hold many objects that are not hot, which are not handed on.

On the 32-core host, at 213,000 a second and after a rehearsal, one run each of af130b7f gave these p99s in ms, by second. A leave: 53; 201, 161, 96, 80, 74, with a longest wait of 251. A kill: 116; 864, 1,089, 774, 123, 129, with a gap of 0.56 s.
Before this work, with no rehearsal, a kill gave 95; 946, 1,433, 864, 581, 160. **So the p99 is back in three seconds, and not in two.** A join and a deploy were not timed again.

## What is left

- An owner keeps nothing for the partitions that move, so a tenth of the objects are found the old way.
- **On real processes the compiler matters more.** The first change in a process's life takes branches that its profile lacks, and cost 14 to 24 µs of compiling for each sale over the next ten seconds. The rehearsal plays a failover for that reason.
