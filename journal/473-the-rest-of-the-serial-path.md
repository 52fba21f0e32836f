# The rest of the serial path

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --rate 213000,100
```

## Where a lone checkout waited

Ten workers on one host, at 100 a second, with [the trace](prototypes/wait-trace.patch). These are medians in ms, from admission to the word of the commit. The note and HTTP add about 2.

| | travel | positions | a second run | run | report | for a manifest | append | word | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hot | 0.8 | 0.1 | | 0.1 | | 1.3 | 4.2 | 0.3 | 7.5 |
| cold | 1.2 | 0.3 | 0.8 | 0.1 | 0.1 | 1.4 | 4.2 | 0.3 | 9.5 |

## A manifest that answered nobody

Most cold checkouts there missed their section at the host, and were struck. The empty batch began a manifest, and the second try waited behind that append. On three workers, a cold checkout waited 2.3 ms for its manifest, and a hot one 0.03.

A report now says whether any answer waits for it. If none does, the leader gives it 10 ms to share the next manifest. An earlier leader ignores the field. The cold checkouts' 2.3 ms fell to 0.5 and 0.04, in two stages of six seconds.

## What we did not build

| idea | why not |
| --- | --- |
| Write the witness's note during the append | The note says that a manifest *was* committed. One written earlier cannot tell a log that lost it from a log that never had it |
| No note for a manifest that has only reads | A read's position and time could then be given out again by a log that has gone back, unnoticed |
| Keep the note's file open | A synced page takes 322 µs with opening, 269 without, and 294 with `O_DIRECT`. An open file would follow a store that is set aside |
| Positions in advance | A request could get a position below that of a reply which its client had seen ([258](258-urgent-traffic.md)) |
| Origins tell the leader of each turn, and a batch names the turns that it follows | That makes positions in advance safe, and saves two hops. But every host would need batches all the time, of a guessed size |
