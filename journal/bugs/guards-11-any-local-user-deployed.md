# Without a token, any user of the host could run code on a worker

**Found by** an independent test of the guards, `guards-11`.

**How it showed.** The user `nobody` deployed a jar to root's worker with `curl`. It could as well have written to the log, or called a worker's port for peers.

**Cause.** Loopback was the only guard, and every user of a host can reach that.

**Fix.** On loopback, a node asks the kernel who owns the other end (`LocalUsers`), and admits its own user and root. That covers the admin routes and the feed of a worker without tokens, the port for peers without TLS,
Kafka's plain listeners (`LocalUserAuthorizer`), and the requests for records on a log node's third port. Calls and metrics stay open. A socket that has been closed counts as nobody's, since the kernel then reports root.

**Options.**

| option | why not |
| --- | --- |
| an admin token by default, in the user's folder | The manual's `curl` lines and the console would need it. |
| a certificate by default | `backup` and `export` would need its flags, and all traffic would pay for TLS. |
| `/proc/net/tcp` | One reading of both files took 39 ms on a host with 125 GB, and the engine's thread accepts peers. |
| `sock_diag` (chosen) | It is one look-up, but needs native calls. |

**What is left.** Other systems than Linux are not guarded, and log a warning. A node does not check whom it calls, so another user could take the port of a node that is down.

**Tests.** `LocalUsersTest`, and on real processes `test_another_user_of_the_host_cannot_deploy` and `test_another_user_of_the_host_cannot_use_the_log`.

**Cost.** Two system calls for each such connection or admin request, and a look-up in a set for each request to Kafka. None was measured. Nodes or commands that run as different users now need a token or certificates.
