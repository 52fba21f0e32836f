# Spools are off

## The problem

Spools had [one attempt at a repair by rule](600-a-spool-says-what-it-may-have-lost.md), which ended all six of their known faults. We had decided beforehand to stop mending if an independent test then found another loss.
It found two within half an hour, both with two bad log disks and workers on empty ones:

| script | how the loss goes unnoticed |
| --- | --- |
| `mended-3` | A spool's folder is missing. Its new records lie below the old trim, which the node takes for a leader's, and so forgets the loss |
| `mended-1` | A running node's spool is damaged. Its page leaves the batch out, and still says that nothing is lost |

It also found a new stall beside a log node of 0.4.0 (`mended-2`). The scripts are in [the archive](results/first-fixes-0.4.1.md#the-independent-tests).

## The options

| option | |
| --- | --- |
| Mend both | Each looks like a few lines. But that would be the third repair of this kind, in code that no simulator runs |
| **Turn them off now, and retire them at version 18** | A commit is then on every in-sync disk, as in 0.3.1 |

## What it costs

By [489](489-committing-at-a-majority.md), a dead log node again stops replies for 0.9 to 1.5 s, and a noisy one sets the p99. The leader sends each request once, where it sent it four times. Neither was measured again.

## What is left

Only the default has changed. The setting must still be refused from version 18 on, and the code deleted but for what opens a crashed log of version 17. Until then the simulations keep the setting, so their seeds are as they were; half of them have a log with no spools.
A starved log node should stand aside, as one with a slow disk does.
