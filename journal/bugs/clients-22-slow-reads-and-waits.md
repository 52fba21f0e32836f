# A slow read never returned in a busy client, and a drain failed a wait

**Found by** an independent test of the clients, `clients-22` and `clients-21`.

**How it showed.** A read of 8 s ended as `InDoubt` after a minute, in a client that also made quick calls. A wait for a run got no answer of 200 if its worker left meanwhile.

**Cause.** Both clients timed a try out at four times the usual wait, or 5 s, and quick calls kept that low. A wait of 25 s outlasted a drain of 10 s.

**Fix.** A call's own least timeout doubles with each try that fails late. A worker that drains ends a wait that has lasted a second, with the run's present state.

**Tests.** `test_a_slow_read_returns_in_a_busy_java_client` and `test_a_wait_for_a_run_outlasts_a_drain`, on real processes. Both need a quiet machine, so CI leaves them out. The TypeScript client's timeout has no test.

**Cost.** A call that meets two frozen workers in a row waits 15 s, where it waited 10 s.
