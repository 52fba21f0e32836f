# The feed follows deploys

    mvn -pl tools/cli -am test -Dbaton.long=true -Dtest='FeedAndBackupTest#anExport*,UntouchedEntitiesTest'

**Problem.** A deploy that renames, adds or drops a field changes no stored byte, so no delta has the entities that now read differently. A copy made from an export and the feed kept
`{"cents": -500}` where a new export had `{"balance": -500, "currency": "EUR"}`, and nothing told its reader. A marketplace that was built from the manual showed it.

| option | why not |
| --- | --- |
| A line of a new kind, or a member of the mark | Readers that follow the manual ignore it or fail on it. `baton feed` of 0.3.1 matches marks exactly. |
| Refuse the old mark, and ask for a new export | It cannot be missed, but it also breaks the stream of replies at each deploy. |
| Rewrite every entity at each deploy | That takes a position for each, even where nobody reads the feed. |
| Send every entity after each deploy | Right, but an edit to one method would have every copy load the whole state. |
| Compare the two versions' fields, and send the classes that differ | Our first plan. But what is shown also depends on constants that state refers to, on migrations, on code behind views and on the compiler. Each would need its own rule. |
| Show each entity under both versions, and send those that differ | Chosen. It knows nothing of edits, and uses only lines that every reader already handles. |

Only the last was built.

**Why it converges.** Lines are written by the newest code, so a reader may hold an entity as any version k showed it, where k is at least the version at its mark. It has yet to cross the deploy that replaced k.
There it gets the entity if k and the newest differ on it, and otherwise already has what the newest shows.

**Which state.** The lines must be exact at the first mark after the deploy, so they come from that snapshot, less its delta. If its base has been trimmed, they come from the latest snapshot, less every entity
that has changed since the deploy, for which a line will follow anyway. So the feed needs no state of its own, and a mark's token is unchanged.
A form that the newest code no longer reads, because a migration replaced it two deploys ago, is shown by the code of its time. The migration's own change follows it.

**Memory.** An export merges on disk, but a worker should not leave a copy of the state in a temporary folder, where no purge finds it. So the search holds only the deltas' keys, 16 MB of them, and takes as many passes as that needs.

**Silence.** `baton feed` leaves a stream that is silent for 10 s, as proxies do, and would then begin the search again for ever. A blank line would break readers that parse each line. So the search repeats its last line after a second. It first did so after a fixed amount of work, which was wrong: on starved cores that work outlasted a reader of the recording check, which then never got past the deploy. The table below is from that first version.

**Cost.** One run of `baton dev` on three cores of a busy host, with a million small entities and about 900 calls a second offered. An export took 5.6 s.

| deploy | lines | stream |
| --- | --- | --- |
| one method's body | none added | 14 repeated marks, at most 1.8 s apart |
| a renamed field, and a kill 1.5 s later | a million, each once | 19 s between marks, with the restart; the copy then equalled a new export |

Every reader of changes pays for that search at every deploy, on its worker's cores. Readers could share it. Larger states were not measured, and there the passes grow with the deltas' keys.
