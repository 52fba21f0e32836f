# 135: methods that wait

```sh
bin/baton differ --runs --programs 200
bin/baton simulate faults --runs --seeds 2000
benchmarks/faults/run.py runs
```

## The problem

Tried as a new user would, a checkout by card became a class of 120 lines with eight states, three effects and a timer. Every order in which a payment, a
cancel and the deadline could arrive was its author's problem. That is the splitting by hand which Baton exists to remove.

## What a wait is

| option | |
| --- | --- |
| Replay a history, as Temporal does | It grows, and an edit breaks it. |
| Pin runs to the code that began them | Fixes miss them, and old code must be kept. |
| Lock the object while it waits | One stuck call blocks all others. |
| End a run on an exception | A bug would abandon held seats, and the engine would have to commit something for an abort. |
| **Store the wait's name and the live variables, and go on in a wake** | Chosen. The engine needs no change, and Kestrel's checkout is one method of 21 lines. |

## How it is compiled

The frames of remote calls look like the thing to reuse. But they are numbered by one compilation, hold operands with no names, and never outlive a
transaction, so a deploy could not read them. `runs` therefore comes first and writes plain bytecode: a class for each wait, a store and a return at the wait,
and a jump back at the top of the method. It shares liveness, the flow analysis and the postponing of allocations with the splitter, and every later
stage checks, meters and splits its output like the user's own code.

- **Private methods that wait are inlined.** Each has one caller, so nothing is copied. The other way, in which each method saves its own variables and returns, needs code for each pair of wait and caller.
- **Operands beneath a wait are made again** if they are `this`, constants, final fields or unchanged variables. Refusing all of them would have refused `payment = await(...)`, whose `this` is on the stack.
- **A condition is called in place.** It was a lambda at first. `BooleanSupplier` is the JDK's, so the lambda counted as a callback that may make a remote call, and
  that turned on fibers for every request of Kestrel, its main checkout included. No test saw it; comparing the two jars' indexes did. `RunsTest` now does.

## When a condition is tested again

Any write to a waiting run must set its timer. The journal knows what was written, and was the first guess. But it skips an assignment of the same reference,
and whether two equal strings are one object depends on placement. The timer is stored state, so a replay would have differed. Instead each method that *may* write sets
the timer as it begins, which also precedes any tail call. The price is a wake that finds nothing to do.

The check that a condition changes nothing has the same trap, so the journal records every assignment while one runs.

## Deploys

A wait's class is named after its entity class and the wait alone. So the kinds that a cluster has stored say which waits to review, even after `run()` has moved to a superclass.

`--drop-wait` could have cancelled the runs one by one, but more may arrive at the wait until the deploy commits. Instead the deploy renames that wait's layouts in the dictionary of types, so
they decode as a wait without a name, which means cancelled. That is atomic and costs nothing. Such a run has no end time until something touches it, [which the leader now does](157-attempts-on-runs.md).

Retiring a dropped variable's name, as for a field, made two waits unable to merge once one had lost a variable. No deploy can give a stored wait a variable back, so it needs no retiring.

## Uncompiled

A run has a virtual thread. The JDK keeps every such thread for ever, unless it belongs to an executor, so each `World` has one.
A monitor that the starter holds would block the run's thread, so `Testkit.plain` leaves monitors out, as the compiler does.

## Measurements

All are from four cores of a shared host, which ran three workers, three log nodes and the load.

**Exactly once.** In `run.py runs`, 100,000 runs each wait for a timer, a signal and an answer, and 100 more are cancelled. A deploy renames one wait and adds another
while a third of the runs are at each. Workers, a log node and all nodes at once are killed before and after it. In both of two runs each ended once, and the serial check found no violation
in 300,430 replies and 466,816 wakes and answers.

**Heaps,** by `run.py pending-speed runs --worker-memory 2400`:

| waiting runs, in millions | 2.5 | 5 | 7.5 | 10 |
| --- | --- | --- | --- | --- |
| largest live heap, in MB | 68 | 119 | 148 | 188 |

That is not flat, but it is no more than [plain timers](63-timers-and-effects.md) take. Most of it is arrays of `long` and `int`, and no run is among it.
`baton runs` took 171 s to count those ten million. It holds 100,000 at a time and reads the recent snapshots again for each such page, so its time grows faster than the state.

**A checkout is slower as a run.** In turn, `run.py pending-speed sales` gave 2,058 and 1,912 whole sales a second, and the state machine (`benchmarks/faults/pending/timed/Reservation.java`) 2,818 and 3,031.
The likely cause is that a sale is now five transactions instead of three, since the signal and the answer each leave the next stretch to a wake. The aim is 50,000 a second on 32 cores, where the
state machine gave about 24,000. That has not been measured, and nothing here suggests that it is met.
