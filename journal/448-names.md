# Names that fail, and names with several addresses

**To repeat it:** `mvn -pl tools/cli -am test -Dtest='LastKnownAddressesTest,ListeningFirstTest,SurroundingsTest'`

## A name server that fails

A failover makes new Kafka clients, and answers were kept for one second. So while the name server failed, the loss of one log node stopped everything. Either fault alone cost under 2 s.

| option | verdict |
| --- | --- |
| `networkaddress.cache.stale.ttl` | The stop fell to 1.1 s. But the caller still does the look-up, and those that hang cost up to 24 s |
| give Kafka addresses instead of names | Brokers advertise names, and certificates are checked against them |
| never wait, and refresh behind the answer | An effect after an idle night would go to last night's address |
| **a resolver for the whole JVM** | Chosen. Each look-up has its own thread. A caller who has an old address waits 250 ms for a new one, and not at all while the server is known to be slow |

An address is kept for a day from the first failure, and not from the last success, since a connection may have lasted for weeks. The JDK does not say whether a name is gone or the server failed, so both count alike.
That would send an effect to whoever now has a removed receiver's address, and take the answer. So effects and spans use only an address that the name server confirms, and otherwise fail as before.
A worker looks up each new member once, because a failover connects it to workers that it has never called.

With a failing name server, the loss of each log node in turn now stopped calls for 1.2, 1.1 and 2.4 s. With a working one it was 1.4, 1.8 and 1.8 s. Each is one run on two cores of a busy host.

## Several addresses

The JDK's HTTP client tries only a name's first address, so an effect never reached `localhost` if its receiver listened on `::1`.

| option | verdict |
| --- | --- |
| put the address into the URL | It changes `Host`, and the name that the certificate is checked against |
| have the resolver put a listening address first | A resolver sees no port, and one `localhost` often has receivers in both families. It serves for commands, which call one service |
| OkHttp | It races the addresses, but recovers from a stale connection only by silently sending again, which limits on a receiver's rate would not see |
| Netty | Already there, but the pool and the fallback would be ours to write |
| **Apache HttpClient 5** | Chosen for effects and spans. It tries addresses in turn, and checks a connection before it uses it |

That check costs up to a millisecond for each post, and an address that is silent costs a third of the timeout for each new connection. OkHttp and Netty were judged by reading, and not run.
The Java client stays on the JDK's, since it runs in the user's JVM and hands that client out. It takes a URL for each worker.
