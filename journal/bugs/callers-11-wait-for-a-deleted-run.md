# A wait for a run that is not kept ended with a 404

**Found by** an independent test of the clients, `callers-11`.

**How it showed.** With a `keepFor()` of zero, 8 of 10 waits that began before the run's end were told that there is no such run.

**Cause.** A wait reads the run every 10 to 250 ms, and missed the moment between its end and its deletion.

**Fix.** A wait that has seen the run unfinished, and then finds it gone, gives 200 with the new state `deleted`. It cannot give the result, which no longer exists.
Keeping every run for at least a second would give the result as a rule, but would change what `keepFor()` means, and a failover would still outlast it.

**Test.** `test_a_wait_returns_the_end_of_a_run_that_is_not_kept`. It used to expect the result, and now takes `deleted` too.

**Cost.** The route has a new state. A TypeScript client of 0.3.0 asks again after it, and gets the 404 as before.

**In 0.4.0** a run is kept for a minute at least, so the wait gets the result. A second would not outlast a failover. A worker gives up on any answer after 30 s, so no read of a wait can come a minute after the run's end.
The test is `test_a_wait_returns_the_result_of_a_run_that_is_not_kept`.
