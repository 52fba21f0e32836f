# How does the state reach SQL?

**The problem.** The manual's loader was a function in a benchmark. It dropped its schema at each start, kept everything as one `jsonb`, had no indexes' entries, and stopped for good at one NUL or half an emoji.

## One position, at 50,000 sales a second

A transaction runs on one of PostgreSQL's processes, and a sale changes about three rows. So I first timed 100,000 rows against tables of one and two million, once each on a busy host with version 15:

| | microseconds a row |
| --- | --- |
| an update by `MERGE`, unsorted and sorted | 6.8 to 7.9, and 5.5 |
| an update by `ON CONFLICT`, unsorted and sorted | 8.0, and **4.4** |
| a new order by `MERGE`, `ON CONFLICT` and a plain insert, sorted | 6.5, **5.7** and 5.2 |
| a section of 500 seats as `jsonb`: parsed with pglz, parsed with lz4, and copied from another table | 65, 34 and 4 |

That is 14.5 microseconds a sale, or 69,000 a second, if the one process does nothing else.

| option | |
| --- | --- |
| One connection that copies and applies | Parsing would take the margin. Not built |
| Many connections and prepared transactions | They are off by default, and their commits do not show at once. Not built |
| Versions of rows behind views, written side by side | It scales, at about three times the work, but users get no plain tables to index. Not built; it is the way past 69,000 |
| **Two connections in turn** | Kept. One copies into its temporary tables while the other applies. A slow database gets larger transactions, in which a key's many changes count once |

The same path loads everything: the base and the deltas are staged in order, and the last row of each key counts. So the command holds no state in memory.

## Other choices

- **A deploy** may change how entities read with no delta. Reloading everything would stall the copy for minutes at each one. The sync compares what the two releases show, and reloads only the classes that differ. It alters tables and never drops one that stays, so users' views and grants last.
- **Indexes are views** over a table of leaves. A row for each entry would turn one change of a leaf into 128. Only a root knows its index, so a new node takes the name of its parent, which always changes with it.
- **Text** that PostgreSQL cannot hold is escaped with U+FFFD, which is itself escaped, so no two keys meet. A key of 1,024 characters can pass the limit of a B-tree's entry, and is then cut and hashed. I had not expected Jackson to refuse an escaped half of a pair in a member's name; the test found that.
- **References stay `Class/key`.** A bare key joins more neatly, but would be ambiguous once a subclass is deployed.

## Figures

**50,000 sales a second has not been shown.** On three shared cores with the whole cluster, `benchmarks/leaving.py sql --rate 5000 --seconds 10 --scale 0.002` lagged 1.6 s in the median and 2.0 at most, and 4.0 across the leader's death. Its totals equalled the audit's. The sync took 26 s of CPU for the load and 192,000 sales.
