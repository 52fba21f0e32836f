# What the first fixes of the client and the commands broke

**Found by** an independent test of those fixes, `edges-1` to `edges-10`.

**How it showed.** `pay(map.keySet(), map.values())` paid the wrong people. One job credited an entity twice. The rest are in the list.

**Cause.** Each fix had been tried only on its own kind of input.

**Fix.**

- **1.** Sorting a collection in the client broke the pairing of two views. No value is reordered now. The worker leaves that order out of the call's identity instead, which also mends clients of 0.3.0.
- **2, 8.** An entity's ID depended on which class the job had named, and supertypes went by simple names. Both go by the entity now.
- **3.** The help's colours were escaped. It has none now.
- **4, 5.** The check of a plain class guessed one maker, and gave up on two parameters of one type. It now refuses only if every possible way changes the value. Equal constants are no doubt. With a maker that takes nothing, and no parameters' names, nothing is checked.
- **6.** An unknown charset's name failed a body in plain ASCII.
- **7.** One byte of Latin-1 in a comment revoked every token.
- **9.** The classes of a large open result crowded out all other details. One detail now stands for all numbers or lists of one class. If the classes still do not fit they are left out first, and that result is unreadable without `returning`.
- **10.** `baton status` asks every worker in `--url`.

**Tests.** `ClientValuesTest`, `ClientJsonTest`, `EachCommandTest`, `OperatorRequestsTest`, `WebhookExchangesTest`, `WatchedTokenFileTest`, `JsonTextTest`.

**Cost.** One ID with a `Collection` in another order gets the first reply, and no 409.
