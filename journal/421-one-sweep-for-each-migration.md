# One sweep for each migration

```sh
mvn -pl tools/cli -am test -Dtest=MigrationUnderLoadTest -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

[A migration](420-migrations.md) runs whenever an old object is read. While one is left, its value depends on the migration and on everything that it calls. An edit to a helper would silently change objects that clients have already seen.

| option | verdict |
| --- | --- |
| Keep each jar's migrations, and chain them | old code stays for ever, and a mistake in it cannot be removed |
| Wait for the sweep only before the class's next migration | an ordinary deploy in between can change what the migration gives |
| Compare what both versions make of each unswept object | the two have different classes, so "the same" is inference again |
| **Every next deploy waits for the sweep** | chosen. A migration is only ever run by the jar that was tried, and may be deleted afterwards |

The price is that an urgent fix waits too, for as long as it takes to store the affected entities anew. That was not timed at scale.

## Knowing that it has ended

The first idea was to search the state for old objects in the next review. That fails: the log keeps overwritten forms until the next base, and a search gives up after 10,000 findings.

The set of stored kinds is already in every snapshot and backup, and only grows. So a deploy appends a mark to the dictionary, and the leader counts it as stored once a snapshot has all the rewrites. That needs no new record. It also ends a waste: the sweep for dropped waits used to run again at every restart.

The next deploy marks the old layouts as finished. A form that has one then throws `SupersededForm`, which searches of the log pass over. It can never be read as a half-made object.
