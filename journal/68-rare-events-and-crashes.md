# Showing that the scheduler's rare events meet crashes

**To repeat it:** `bin/baton simulate faults`, `bin/baton simulate schedule` and `bin/baton study`.

## The problem

The campaigns counted strikes and crashes separately, which does not show that a recovery ever had to deal with a strike. The
scheduler's campaign also crashed only between batches, and never made a request too large for memory.

## What we did

- `CrashExposure` counts a crash for each kind of event that has happened since the last snapshot. The findings call these
  `crashes_met_by_*`. The fault simulator cannot see a cut, so it starts from when a snapshot counted, and counts too few.
- `--races`, in both campaigns, sends requests that create keys if absent, or take them from counters, the time and chance. Others hold
  and pin another entity's list, or call beneath streams. In the scheduler's campaign it also crashes within batches and cramps memory.
  These are new flags, and not a share of the old seeds, so that those stay as they were.

We expected it to break the scheduler, and it has not ([the results](results/campaigns)). Wrong assumptions were rarer than we
thought, 131 in 500 seeds, since hopping finds most keys. So half of these clusters now hop only once or twice.

The usual campaign did find something, in 5 of 100,000 seeds (the first is 7650). A rehearsal counted all that its request had allocated as memory that it
held, and refused the request for good once that passed the budget. On a heap of under 1 GB that could have refused a legal request which only makes
garbage. Leaving out allocation cured four of them. The fifth needed one entity that was larger than the budget, so the one large rehearsal is not charged for its largest object either.

## The golden file

`bin/baton study` runs every profile and mix on five simulated workers with no clock, and `GoldenCountsTest` compares the counts
with the file (`benchmarks/rounds-and-deferrals.txt`). It takes about 30 s of CPU. At 2,000 requests the populations are small, so few requests
stand and the counts say little about speed. They are there to make a change visible.
