# A repeated deploy cancelled the new code's runs

**Found by** an independent check of a record against the promises, `audit-1`. [Our fix of `user-5`](guards-8-9-user-5-deploys-name-their-code.md) had caused it.

**How it showed.** `baton deploy --drop-wait` landed, but its answer was lost. The operator ran it again, and that cancelled an order that the new code had confirmed meanwhile.

**Cause.** Unchanged code with a drop counted as a retry only if it named earlier code. A second command previews afresh, and so names the new.

**Fix.** The logged jar notes the waits that its deploy dropped. The same code with those waits is running already, and the answer says that later runs go on. That also makes `baton dev --drop-wait` safe to restart.

**Tests.** `test_a_repeated_drop_wait_spares_the_runs_of_the_new_code`.

**Cost.** To cancel the later runs on purpose takes `baton cancel --force`, or another deploy in between.
