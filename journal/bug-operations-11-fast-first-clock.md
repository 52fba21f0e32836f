# operations-11: a fast first clock expired every new call

**How it showed.** A cluster with expiry had its first request while its clock was a day ahead. Once the clock was right, every call with an ID of Baton's making got a 410, for a day.

**Cause.** The horizon never goes back, and those IDs were dated by the clock alone.

**Fix.** The server dates an ID no earlier than the log's latest batch. `baton call` looks its new ID up first, and dates another by the horizon if that one has expired.
It does not try again after a 410 to the call itself, which may mean that the call has run.

**Not fixed** for the Java client, which shows a call's ID before it has reached any cluster. `Expired` has the horizon, and `Call.withId` takes a later or an undated ID.

**Test.** `ContractTest.anIdThatTheServerMakesIsNotOlderThanTheLog` and `ExactInputTest.aNewIdIsNotDatedBeforeTheHorizon`.

**Cost.** One more request in `baton call` without `--id`, and the gauge `baton_log_time_millis`.
