# What 0.4.0 promises

This goes on from the recording check's list of 350 promises, which is frozen at 0.3.0. It was written from the manual and the changelog of 035bbf24 alone, by a model that wrote none of the code.
It says what is written, and not what the code does. A name with a judge in [the check](../../460-checking-migrations-and-the-upgrade.md) is marked *judged*.

## Deploys

| | name | promise | source |
| --- | --- | --- | --- |
| P351 | deploy-no-guess | Stored state goes on unchanged, or through a migration that the user wrote. Any change to fields that the table of deploys.md does not list is refused, and the refusal prints a migration to complete. | deploys.md |
| P352 | deploy-simple-field | A new field with no initialiser is zero or null. A simple initialiser runs once, and each stored object gets a copy. Nothing else may assign it as its object is constructed. | deploys.md |
| P353 | deploy-replaces | A deploy is refused if another came first. A posted jar must name the code that it replaces, or say `any`. | deploys.md, CHANGELOG.md |
| P354 | deploy-way-back | A deploy says `This cannot be undone` if the way back would be refused. Past a migration, going back takes another migration or a restore. | deploys.md |
| P355 | upgrade-0-4 | The changelog's four steps take a cluster of 0.3.1 to 0.4.0 under load, and can be undone until `raise-version`. Fixes that change a result begin only with the deploy of the same class files. The plans `upgrade` and `reopen` judge this as P136, P142 and P143. | CHANGELOG.md |

## Migrations

| | name | promise | source |
| --- | --- | --- | --- |
| P356 | migrate-serial | From the switch on, each request sees every stored object as migrated exactly once, in entities, indexes, runs and pending effects. No fault changes that. *Judged.* | deploys.md |
| P357 | migrate-shown | The feed and exports show an object as migrated, whether or not it has been stored anew. *Judged.* | deploys.md |
| P358 | migrate-parts | Parameters are old fields, by name. Initialisers and `this(...)` run, then kept fields get their stored values, and then the body runs. What is passed to `this(...)` stands, or the deploy is refused. An object's parts are migrated before it, but for cycles. | deploys.md |
| P359 | migrate-loses-nothing | An old field that neither stays nor is a parameter needs `--drop`. An effect's body stays as it was sent. | deploys.md |
| P360 | migrate-trial | The deploy tries the migration on every stored object, and at the switch on what was written meanwhile. It is refused if one throws, passes a limit, or uses another entity, an effect, a timer or `Request`. | deploys.md |
| P361 | migrate-versions | A deploy takes a class one version on, and each stored subclass needs its own migration. | deploys.md |
| P362 | migrate-sweep | The switch does not wait for the objects. The leader stores them all anew, and the next deploy waits for that, so it may delete the constructor. A sweep that has ended does not run again. | deploys.md, CHANGELOG.md |
| P363 | migrate-backup | A backup from before the sweep's end restores as usual. | deploys.md |
| P364 | migrate-enums | Inserting, reordering, renaming or removing a stored enum's constant needs the enum's next `@Migration`. | deploys.md |
| P365 | migrate-testkit | `Testkit.deploy` runs the same review and migrations as a cluster. | deploys.md, testing.md |

## Kept runs

| | name | promise | source |
| --- | --- | --- | --- |
| P366 | run-kept | A waiting run goes on in the code of `run()` that it began with, so any edit to that code deploys. All else that it calls is the new code. *Judged.* | runs.md |
| P367 | run-links | A deploy is refused if kept code could still reach a member whose signature has changed. It drops each version in which no run waits. | runs.md |
| P368 | run-moved | A run's migration moves the runs of earlier code that are at `from`, or get there later, before their next use. The deadline and the awaited answer go along. *Judged.* | runs.md |
| P369 | run-move-rules | Its parameters are all the old variables. It is tried on the stored runs first, and no run may need two. | runs.md |
| P370 | run-least-keep | A `Deletable` run stays for `keepFor()` after its end, and for at least a minute. *Judged.* | runs.md |
| P371 | run-versions | `baton runs` counts waiting runs by wait and by version, and lists their keys in pages. | runs.md |
| P372 | run-renamed-before | The runs that `@RenamedWait` renamed under 0.3.1 go on. | CHANGELOG.md |

## The Java client's values

| | name | promise | source |
| --- | --- | --- | --- |
| P373 | value-exact | A value arrives as it was, or is refused. Repeated objects stay one, constants stay themselves, null is not an empty `Optional`, and a collection keeps its kind and order. | client.md |
| P374 | value-refused | A refused argument throws `IllegalArgumentException`, and the call has no effect. A refused result throws `UnreadableResult`, which has the JSON, and the call has committed. | client.md |
| P375 | value-old-code | Against code that was compiled before 0.4.0, an argument that needs a description is refused. Such a result is unreadable, or a copy. | client.md |

## The feed and sources

| | name | promise | source |
| --- | --- | --- | --- |
| P376 | feed-deploy | After a deploy, the next mark brings a change for every entity that the new code shows differently. So an export and the feed after it equal a new export. *Judged.* | data.md |
| P377 | feed-libraries | A library's `transient` fields are left out. Its collections show their contents, and any other such object has `"$partial"`. | data.md |
| P378 | sources-utf-8 | A source that is not UTF-8 is refused by name. | CHANGELOG.md |

## Access

| | name | promise | source |
| --- | --- | --- | --- |
| P379 | admin-secret | At a worker with no token, every `POST` under `/v1/admin/` needs the secret that it writes at each start. A read needs that secret, or the worker's own user or root. Commands find the secret by themselves. | security.md |
| P380 | token-length | A token of under 32 characters is refused. | security.md |
| P381 | loopback-users | Without certificates or `--open`, each end of a connection between nodes belongs to the other's user or root. | security.md |
| P382 | host-names | A request with no token must name the worker by an address or a name that it was given. With `--open`, a name that the public DNS cannot have also passes. | security.md |
| P383 | log-status-private | A caller without a certificate learns from a log node only its clock, whether it and its peers run, and how many damaged files it has. | security.md |
| P384 | certificates-renewed | Nodes take renewed certificates within seconds, once they are whole and valid, and warn before one expires. Open connections go on. A key of another certificate is refused by name. | security.md |
| P385 | h2c-off | The upgrade to HTTP/2 in the clear needs `--h2c-upgrade`. | client.md, CHANGELOG.md |

## Purges

| | name | promise | source |
| --- | --- | --- | --- |
| P386 | purge-proxies | A purge closes the log nodes' client connections, so that no proxy delivers an old append later. It names a node that did not. | data.md |
| P387 | purge-index-keys | After the next deploy, a purge removes the keys that 0.3.0 left in indexes. | CHANGELOG.md |
| P388 | delete-topic | `baton delete-topic` deletes the topic from before a restore. It refuses one that is in use, is another's or has served since, and needs `--discard` if the restore left requests out. | data.md |

## The pinned log, and faults

| | name | promise | source |
| --- | --- | --- | --- |
| P389 | log-pin | One disk of another log stays out, if the others run, or if its node's pin names their log and it was not written after them. Otherwise no node starts. If every node has a disk of one log, it starts, and the pins follow. | recovery.md |
| P390 | log-too-old | A folder that is over 512 elections old stays out. | recovery.md |
| P391 | record-replaced | Workers stop at once if old log disks have replaced a record that they need, and tell two histories apart whatever the clocks say. | CHANGELOG.md |
| P392 | f-machine | Standbys are on another machine where zones do not decide, so they take over when a machine with several workers is lost. | guarantees.md |
| P393 | f-next-leader | If the next leader fails as it takes over, another takes its place: at once if it was killed, and within about 2 s if it fell silent. | guarantees.md |
| P394 | f-names | If a name server fails or hangs, a node goes on with its last addresses for up to a day. Effects, spans and commands reach a name at any of its addresses. | guarantees.md, CHANGELOG.md |
| P395 | f-output | A node whose output nobody reads goes on. It keeps the last 4 MB, and says how many lines it dropped. | guarantees.md |

## What has become weaker since 0.3.1

These follow from this release's changes:

- **P117 and P272.** A run no longer goes on in the new code, so an edit to `run()` does not mend a waiting run, as P113 had it. P366 to P369 replace them.
- **P115.** A run is deleted after a minute at the soonest, whatever `keepFor()` says.
- **P97 and P300.** Fewer added fields deploy without a migration, and no added record component does.
- **P87.** After a deploy, the feed may repeat its last line, so an entity can have two equal lines between two marks.
- **P26.** A reused ID gets the first reply, and no 409, if two calls differ only in their descriptions.
- **P158.** HTTP/2 by upgrade is off by default.
- **One disk of another log** now keeps all nodes from starting where there is no pin, and a disk that is over 512 elections old stays out. So the log waits for an operator in more cases (P147, P9).

The list of what guarantees.md does not tolerate has grown. Several of these were known issues, and are now called limits:

- A deploy that changes where the user's own structure looks for a key, after which keys are missed (P2, P98, P162).
- A clock that was set back between two restores of one backup, which can then give out the same positions.
- Effects from a restored cluster, or from an image of a disk (P135).
- A stranger at a dead worker's HTTP port, without TLS, who gets calls and tokens.
- The identity of a value record, a view or an unnamed constant across a client's call (P251), and `==` on equal strings in a library.
- Disks of an earlier log on every node, which are served unless a worker refuses them.

The rewritten pages have lost these statements:

- contract.md now names `Entity`, `Request`, the routes and the replies by links. So their tables are in pages that may change freely, against P196. Of those that we looked for, each fact is still on the linked page.
- guarantees.md no longer says that a controller gives way after 4 s when one-way cuts make a ring of the log nodes, or that a rolling upgrade and an orderly stop leave nothing to replay.
- guarantees.md no longer lists what the simulator checks for each of the five promises.
- deploys.md no longer says that new code is checked against every version that the cluster has run (P299).
