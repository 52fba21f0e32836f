# Limited tokens, and files that change

`mvn -pl tools/cli -am test -Dtest='LimitedTokensTest,WatchedTokenFileTest'` repeats the checks. Nothing here was timed.

A web shop's front end held a token that could also run `Setup`, a reader of the feed held one that could deploy, and replacing either meant restarting every worker.

## Where the list goes

| form of a line | if the file is cut short there |
| --- | --- |
| `TOKEN Shop.buy`, the first idea | `TOKEN` is left, **with every right** |
| `Shop.buy TOKEN` | `Shop.buy` is left, which is a token that anyone can guess |
| a heading `[Shop.buy]` over its tokens | safe, but deleting the heading gives its tokens the rights of those above |
| `[Shop.buy] TOKEN`, **chosen** | no token begins with a bracket, so the line is refused until its token begins |

There is no wildcard, so a deploy never widens a token.

## Look-ups by ID

A request's record has a hash of its call and its reply, but not its workflow. Adding that would cost bytes on every sale, and old records would lack it.
So a limited token looks nothing up, and gets its own replies by sending the call again. Refusing the route outright would have been wrong: the Java client
looks up an ancient ID to learn the horizon. An expiry depends on the ID's date alone, so that one answer passes.

## A half-written file

| option | why not, or what it leaves |
| --- | --- |
| `WatchService` | it fires at the truncation, before the text is there, and does not see a network's disks |
| refuse everybody while the file is bad | one typing mistake, sent to all workers, would close the shop |
| require a last line break | Kubernetes' `--from-literal` and `printf` write none |
| **chosen:** poll, wait for two equal readings, keep the old tokens while the file is bad, and refuse an unended last token that is short or begins an old one | a writer that stalls for over half a second at the end of a line revokes the later tokens until it goes on. A bad file delays a revocation, and says so in the log |

`WatchedTokenFileTest` cuts a file at every length, and finds no guessable token and no lost limit.
