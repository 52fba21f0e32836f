# Running processes lost a log whose nodes had all moved

Independent tests of the log found it: `lognode-2`, and `check-3` and `check-4` of the recording check.

**How it showed.** Each log node was replaced in turn at a new address, as the manual says, and all was well. After the next outage of the log, workers answered nothing, or trims and purges failed for good (`lognode-2`).
After the leading worker's death no other took over (`check-3`). After a cut of ten seconds `backup --follow` never added anything again (`check-4`).

**Cause.** A Kafka client that loses its brokers goes back to the addresses that it was made with. The admin client was made once, and producers only after a failover that left a broker missing.
The list of live brokers was kept only by processes that append, through that same admin client, and it forgot brokers that were down.

**Fix.**

- `LogAddresses` is the one list of a process, with each broker's last address. `BrokerWatch` asks all brokers once a second on connections of its own, in workers and commands alike.
- `RenewableClient` makes a producer or the admin client anew after a broker has moved, or when its calls have failed for 3 s. The old one may finish its calls. A reader was already dropped at each failure.
  That time doubles, up to 24 s, until a call succeeds. At first it did not, so on starved processors a client might never have finished its handshakes.
- The same mistake was in the replicas' client, in the prober, which could stay with brokers that were gone, and in `LogClock`, which asked only the listed nodes for the time. All take the list now.
- A `bootstrap.servers` among the operator's client settings used to replace every learned address. It is now only where the list begins.
- An answer from a listed address is ignored by the watch if it names another cluster, since addresses are given out again.

Making all clients anew together at each change would fail the appends under way, and forget that a log is slow. Learning through the admin client asks one broker at a time, and each address that drops packets costs up to 2 s. We built neither.

**Test.** `NewAddressTest.busyAndIdleClientsOutlastAnOutageAfterEveryNodeHasMoved` on real nodes, which fails with the classes of 0.3.0. Also `LogAddressesTest` and `RenewableClientTest`.

**Cost.** One more connection to each log node, and one request for metadata a second on it; four while something is amiss. No format changes.
A process that is frozen or cut off while all the nodes move learns nothing, and still needs the new `--log`.
