# A sync behind a pooler lost changes

**Found by** an independent test of the clients and connectors, `edges-1`. `connectors-9`, of an independent test of the connectors, is mended beside it.

**How it showed.** Behind PgBouncer in transaction mode, the copy lacked rows that its position included. And after the database's host had lost power, the sync waited for two hours.

**Cause.** Both sessions gave their temporary tables the same names, so one applied the other's rows when the pooler swapped their connections. Keepalive had the system's times.

**Fix.** Each session's tables have names of their own, so a statement on another connection fails, and the message names the pooler. Sockets probe after 5 s.

**Test.** `StagingTest`. The probes have only their script, which needs a host that vanishes.

**Cost.** None.
