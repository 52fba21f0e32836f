# A second cut during a purge hid the first

**Found by** an independent test of the latest fixes, `recheck-1`.

**How it showed.** As in [`desk-2`](desk-2-late-appends-after-a-purge.md), but the worker was cut off once more before the purge ended. It succeeded, and each log node kept 62 erased keys and values.

**Cause.** A worker reports only its latest cut, and the command ignored one that began after the purge.

**Fix.** In the first pass, any cut that lasted past the start counts. Later passes go by the old rule, so a bad link cannot keep the command going for ever.

**Test.** `PurgeCommandTest.cutsAfterTheStartMayHideAnEarlierOneButCostOnlyOnePass`. It replaces a case that demanded the faulty rule.

**Cost.** A purge during which an append fails takes twice as long, and waits for up to two minutes in between.
