# core-3: a long chase began again for each link, and silenced other objects

**Found by** an independent test of the core scheduler, `core-3` and `core-3b`.

**How it showed.** On an idle cluster, a call that followed 30,000 references had no answer in 120 s.
If it also read the time, an unrelated busy object with replies of 8 KB fell silent for 5, 13 and then 20 s.

**Cause.** There were three.

- A chase ended once its copies filled half a room, and gave up for good if one step exceeded the budget. Each further link then cost a run from the start.
- For each link, the host looked through all of the request's pins five times.
- Hosts counted large replies until the settled position had passed them, and origins did so for wide requests. A request that keeps its position holds that back.

**Fix.**

- On a slow host, a chase has its request's full limits. The oldest may copy up to `budgetBytes`, and the others wait where they are while the room is full.
  A chain of over 1,024 links that has lacked room on an ordinary host goes there.
- Missing pins are sought from the end. A long chase checks for bars and stale copies less often, so that it looks at about 64 objects for each link.
- Room for replies and wide requests is free once their own batch is committed (`UncommittedBytes`). So a host now hears of every manifest, and not only of the latest.

We did not let chases wait for room on ordinary hosts. Thousands of short ones would then take their round trips one after another.
Owners still count what travellers have read until it is settled. When that room is full, requests go to hosts, so nobody waits for it.

**Test.** `LongChainsTest`. All six cases fail without the fix: a chain of 6,000 links took 3,156 to 5,750 strikes, and another object's calls waited 2.8 s.
On real processes, with four crowded cores, the call over 30,000 references took 12 s.

**Cost.** A slow host may hold a second copy of one request's entities until its run begins. No format changes.
Such a call still takes a round trip for each link. If it reads the time, snapshots, effects and the feed still wait while it keeps its position.
