# A new client was evicted to make room for older, silent connections

**How it showed.** `HostileClientsTest.silentConnectionsMakeWayAndLeaveACallersOpen` failed once on a busy machine: the client that came after 200 silent connections was hung up on.

**Cause.** By reading, since it did not happen again. A connection's age began when its network thread took it up. If one thread fell behind, its old connections entered the table
after the newcomer on another thread, and looked younger than it.

**Fix.** `AcceptTimes` notes the time on the one accepting thread, so ages are in the order of arrival.

**Test.** `AcceptTimesTest` takes connections up out of order, and so shows the cause every time. The test that failed shows it only when a thread happens to fall behind.
