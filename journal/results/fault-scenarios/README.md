# The fault scenarios on 0.2.1

These are the scenarios of [the fault harness](../../../benchmarks/README.md#the-fault-harness) that CI does not run. Whoever ran them wrote none of the fixes, and changed no scenario.
Every run is listed. No two shared a core, but the host was busy, so no time here is a figure. The load is the host's average at a run's start and end, with 32 cores.
In the output, paths are shortened, and the benchmark's line for each second and a warning about hardware addresses are left out.

## The final code

The final code is 3524d4c3, [three small changes](../promise-checks/README.md#the-final-code-of-021) after c95f1e21.

| commit | command | cores | load | verdict |
| --- | --- | --- | --- | --- |
| c95f1e21 | [`run.py arcade`](arcade-c95f1e21.txt) | 4 | 27, 82 | passed: 52 faults, 3,621,935 requests |
| c95f1e21 | [`run.py town`](town-c95f1e21.txt) | 3 | 137, 95 | passed: 23 faults, 1,572,305 requests |
| 3524d4c3 | [`run.py hostile`](hostile-3524d4c3.txt) | 3 | 107, 91 | passed |
| 3524d4c3 | [`run.py log-trouble`](log-trouble-3524d4c3.txt) | 3 | 98, 95 | passed |
| 3524d4c3 | [`run.py outages`](outages-3524d4c3.txt) | 3 | 91, 75 | passed: 5 faults |
| 3524d4c3 | [`run.py requests timers`](requests-timers-3524d4c3.txt) | 3 | 95, 75 | passed |
| 3524d4c3 | [`run.py holds --cuts`](holds-cuts-3524d4c3.txt) | 3 | 95, 84 | passed: 16 faults |
| 3524d4c3 | [`run.py replay checkout onsale exchange social`](replay-3524d4c3.txt) | 4 | 82, 68 | passed |
| 3524d4c3 | [`run.py requests kestrel`](requests-kestrel-3524d4c3.txt) | 3 | 75, 94 | passed |
| 3524d4c3 | [`run.py requests bazaar`](requests-bazaar-3524d4c3.txt) | 3 | 75, 105 | passed |
| 3524d4c3 | [`run.py requests freight`](requests-freight-3524d4c3.txt) | 3 | 84, 95 | passed |
| 3524d4c3 | [`run.py probes`](probes-3524d4c3.txt) | 3 | 95, 86 | passed |
| 3524d4c3 | [`run.py restarts`](restarts-3524d4c3.txt) | 3 | 105, 98 | passed |
| 3524d4c3 | [`run.py pending-speed sales`](pending-sales-3524d4c3.txt) | 3 | 94, 89 | passed |
| 3524d4c3 | [`run.py holds`](holds-3524d4c3.txt) | 3 | 98, 96 | passed |
| 3524d4c3 | [`storm.py`](storm-3524d4c3.txt) | 7 | 86, 97 | passed |
| 3524d4c3 | [`run.py pending-speed timers`](pending-timers-3524d4c3.txt) | 8 | 53, 23 | passed |

No run showed lost data or a wrong answer.

`arcade` and `town` shared their cores with the simulator at first. `arcade` had six stalls of over a minute, where its earlier run on seven cores had none over 40 s. The longest, of 111 s, followed a loss of power to every node.

## Shortly before it

| commit | command | cores | load | verdict |
| --- | --- | --- | --- | --- |
| 7e621950 | [`run.py requests kestrel`](requests-kestrel-7e621950.txt) | 4 | 70, 65 | passed |
| 7e621950 | [`run.py holds`](holds-7e621950.txt) | 3 | 63, 63 | passed |
| 7e621950 | [`run.py requests bazaar`](requests-bazaar-7e621950.txt) | 4 | 64, 64 | **failed**: it started no node; see below |
| 7e621950 | [`run.py requests freight`](requests-freight-7e621950.txt) | 3 | 63, 68 | passed |
| 7e621950 | [`run.py requests bazaar --generator-flag=--count=100000`](requests-bazaar-count-7e621950.txt) | 3 | 54, 51 | passed |
| 7e621950 | [`run.py pending-speed sales`](pending-sales-7e621950.txt) | 7 | 51, 43 | passed |
| da596fa0 | [`run.py hostile`](hostile-da596fa0.txt) | 4 | 73, 56 | passed |
| 1df9285e | [`run.py log-trouble`](log-trouble-1df9285e.txt) | 4 | 60, 68 | passed |

`requests bazaar` could not start, since its generator had no default for `--count`. f811fb4f gave it one.

[The earlier runs](earlier.md) have a page of their own.
