# A winner that fails before its roster

**To repeat it:** `mvn -pl verification/simulator -am test -Dtest=FailedWinnerTest`

One worker of five was killed, and then the leader as soon as it had won its claim. Answers stopped for 10.1 s in three runs of three, where killing both at once cost 0.3 s.
The survivors knew within milliseconds that the leader was gone. But their claims had lost to its claim, and a loser only waited: 6 s for a roster, and 4 s more as an outsider.

| option | verdict |
| --- | --- |
| shorten the wait | It exists for a log node that fails together with a worker |
| let an outsider claim as soon as the leader refuses it | A firewall that rejects one outsider would let it depose a healthy leader for ever |
| claim again whenever the winner is accused | On one cut link both ends accuse each other and both claim, so the loser would depose a winner that lives |
| **watch the winner** | Chosen. One that refuses connections is replaced at once. A silent one first gets `silenceMillis` to commit its roster |

The second claim needs a majority's pongs like the first, and safety still rests only on the log's order. A loser takes over only if it is in the log's last roster and knows all of that roster's members, so it cannot bring back a worker that the winner removed, or one too old for the version.
A winner that commits its roster and then falls silent before telling anybody still costs the old timeouts, since nothing tells it from one that is only cut off.

On real processes the silence is now 0.8 s, and 0.7 s when both are killed at once. Each is one run on two cores of a busy host.

Two wrong tests came first. One passed on the old code, since the simulator's `runUntil` looks every 100 ms, and the generation had begun by then.
The other repeated calls that were still unanswered, which the clients' check takes for first sendings, and so reported an order that was right as wrong.
