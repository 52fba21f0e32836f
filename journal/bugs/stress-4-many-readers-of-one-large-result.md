# stress-4: many readers of one large result killed their worker

**Found by** an independent test under stress, `stress-4`.

**How it showed.** A thousand clients asked one worker for the same read of 4 MB. Up to 43% of the replies were cut short after their 200, and in the second or third wave the worker ran out of memory.

**Cause.** Identical reads share one reply, but each response is a copy, which was counted only once it existed. The table of connections then evicted an earlier reader, and counted its memory as free at once.
That reader's thread would free it only after making all its own copies.

**Fix.** Room is reserved before a response is made from replies (`HttpExchange.continueWithRoom`), and an evicted connection's memory counts until it is free.
A response that finds no room waits. Its replies are then charged to the budget for requests, each once however many share it, and beyond half of that it gets a 503.
A large response evicts only a client that has held memory for a second without finishing. A small one evicts at once, as before.

That alone did not pass. A dump of the heap showed 511 MB of responses that had already left. The worker's thread still held their groups of calls, and each led to its response through its callback. A `CallGroup` now drops that.

A 503 for every reader that finds no room would have been shorter, but would serve about a dozen of the thousand. Sending the shared bytes without a copy needs its own code for each version of HTTP, and for batches.

**Test.** `HostileClientsTest.promptReadersOfOneLargeReplyAllGetItWhole` failed before.

**Cost.** A response with over 1 kB of replies takes the table's lock twice. Where clients do not read their large replies, other large replies wait up to a second.
