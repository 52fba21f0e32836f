# operations-11: a fast first clock expired every new call

**How it showed.** A cluster with expiry had its first request while its clock was a day ahead. Once the clock was right, every call with an ID of Baton's making got a 410, for a day.

**Cause.** The horizon never goes back, and those IDs were dated by the clock alone.

**Fix.** The server dates an ID no earlier than the log's latest batch. `baton call` looks its new ID up first, and dates another by the horizon if that one has expired.
It does not try again after a 410 to the call itself, which may mean that the call has run.

The Java client makes a call's ID when it is first sent or asked for, and never changes it. Before it dates its first, it looks up an ID that has long expired, which gives it the horizon.
Once it has seen a horizon in the future, there or in a 410, it dates new IDs past that (`RequestId`). An ID that the caller asks for before the process has heard from any cluster can still get a 410.

**Test.** `ContractTest.anIdThatTheServerMakesIsNotOlderThanTheLog`, `ExactInputTest.aNewIdIsNotDatedBeforeTheHorizon`, and two in `BatonClientTest`.

**Cost.** One more request in `baton call` without `--id` and for each `BatonClient`, and the gauge `baton_log_time_millis`.

**A purge failed in the same way,** with `EXPIRED`, if it had a dropped field to remove: its own calls were dated by the clock alone. By the code, the periodic purge also wrote no base while the last one was dated in the future.
`PurgeScheduleTest.aPurgeGoesOnWhileTheLogsTimeIsAheadOfThisClock` has both.
