# In a grid, a change must pay

```sh
mvn -pl verification/simulator -am test -Dtest=SlowInAGridTest -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

With no fault, each of five runs on 128 machines dismissed one to three workers, for round trips of 10 to 19 ms. Each dismissal stopped sales for 0.5 to 1 s, and each return for 0.3 to 0.7 s. Dismissing eight noisy workers cost more than their noise.

## The rule

With a peak of 1.3 times the load, a stop of one second makes as much waiting as 10 ms on every request for 200 s. So the leader keeps an account of what each slow worker has added, and sheds all that are slow once one account reaches that.
It sheds at once if the mean of three seconds would reach it within 40 s, or if the worker cannot keep up with its work.

| option | why not |
| --- | --- |
| A floor of 50 ms. | A worker that adds 40 ms would stay for good, and pauses have no such figure. |
| Judge by the latest report. | Pauses come in bursts, so any noisy worker would soon have one bad report. |
| Leave a starved thread out of the accounts. | Tried. A process that is stopped for a third of the time also looks starved now and then, and went after 13 s. |
| Let workers rest in a grid. | A rest is a change too. |

A return to a busy grid waits for the next plan, for quiet, or until an eighth of the workers wait. A new process never waits.

The cost of a stop is a constant, and the waiting that pauses add is an estimate. Neither was measured on real machines with this rule.
