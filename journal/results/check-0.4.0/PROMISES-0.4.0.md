# What 0.4.0 promises

This goes on from the recording check's list of 350 promises, which is frozen at 0.3.0. It was written from the manual and the changelog of 035bbf24 alone, by a model that wrote none of the code. Another added P396 to P414 from the manual of 61a31da4, and brought P358, P367, P369 and P379 up to it. A third added P415 to P445 from the manual of 0026f5a3.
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
| P358 | migrate-parts | Parameters are old fields, by name, and each must be used. A void method changes the stored object, whose new fields have their simple initialisers' values. A constructor makes it anew, and takes each field that stays. An object's parts are migrated before it, and a use of one that still awaits its own is refused. | deploys.md |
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
| P367 | run-links | A deploy is refused if kept code could still reach a member whose signature has changed, or a field that a migration computes with. It drops each version in which no run waits. | runs.md |
| P368 | run-moved | A run's migration moves the runs of earlier code that are at `from`, or get there later, before their next use. The deadline and the awaited answer go along. *Judged.* | runs.md |
| P369 | run-move-rules | Its parameters are all the old variables, and its number is one that the class has not passed. It is tried on the stored runs first, it may cancel the run, and no run may need two. | runs.md |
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
| P379 | admin-secret | At a worker with no token, everything under `/v1/admin/` needs the secret that it writes at each start. Commands find it by themselves, and send a proof that is good only at the address which they call. | security.md |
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

## Batches and floods

| | name | promise | source |
| --- | --- | --- | --- |
| P396 | batch-lines | With `Accept: application/x-ndjson`, an entry has one line at most, with its own reply. A line is as final as any reply, and an entry without one may be sent again. *Judged,* with `--streamed`. | http.md |
| P397 | batch-line-prompt | A line waits 100 ms at most for others, and the last waits for nothing. | http.md |
| P398 | flood-refused | A worker refuses a request as it arrives, when a newcomer would wait 0.5 s longer than its oldest queued call has, or over 2.5 s, or when it queues three shares and over 0.5 s of work. A failover is only a delay. With under 32 batches queued no batch is refused for its wait, and likewise for single calls. | running.md |
| P399 | flood-oldest | A worker that admits a caller would at that moment admit every earlier one that sends `Baton-Waited`. A caller is overtaken only while it pauses, and while its call is in the cluster. | running.md |
| P400 | flood-handed-back | A queued call is handed back if it has had no turn for 8 s, and dropped a second after its client has closed. | running.md |

## Slow workers

| | name | promise | source |
| --- | --- | --- | --- |
| P401 | rest-found | A worker that is far slower than the median one rests, with nothing replayed: after about 1 s for pauses, 3 s for its network, 4 s for its thread, and 10 s for its disk. It answers calls and `/readyz` with a 503. | guarantees.md |
| P402 | rest-bounded | Being busy, or trouble that most workers share, makes nobody rest. At most half of the workers rest. *Judged* where there is no fault, as P68. | guarantees.md |
| P403 | rest-ends | It gets its share back once it has been well for 5 s, after at least 20 s, and four times as long at each repeat within five minutes, up to 15 minutes. In a busy cluster a repeat lasts that long, or until the load has gone. | guarantees.md |
| P404 | rest-or-dismissal | It is dismissed instead in a cluster of over 24 workers, before version 17, or if the change takes over 5 s. | guarantees.md |
| P405 | f-collection | A worker that has announced a collection of its whole heap may be silent for 2 s. | guarantees.md |
| P406 | leave-ends-waits | A worker that is leaving answers a wait for a run after about 1 s. | runs.md |

## Rehearsals

| | name | promise | source |
| --- | --- | --- | --- |
| P407 | rehearsal-apart | Nothing of a rehearsal reaches the log, the real state, the feed, the metrics of requests or the application's log lines, and no effect is sent. The plan `rehearsing` judges the log, the state, the feed and the effects, by the older promises. | running.md |
| P408 | rehearsal-yields | It begins in a quiet cluster, on a worker with 1.2 GB of free heap and 2 GB of free disk, stops within about 0.1 s when calls come, and ends after about `rehearsalSeconds`. Readiness does not wait for it. | running.md |
| P409 | rehearsal-files | Its ports are on loopback, with secrets of their own. Its files are deleted when it ends, before a purge and at a start. | running.md |

## Committing by majority

| | name | promise | source |
| --- | --- | --- | --- |
| P410 | majority-quick | A reply waits only for the quickest two log nodes, which have synced it. Every other promise holds with that. *Judged* by the older promises. | running.md |
| P411 | majority-takeover | A new leader needs the spools of two log nodes that have not just restarted, or else of all three. | running.md, guarantees.md |
| P412 | majority-optional | Before version 17, or without Baton's own log nodes, commits wait as without it. Restarting the workers with `commitByMajority=false` turns it off. | running.md |
| P413 | majority-purged | `baton purge` empties the spools, and names a log node that is down and has one. `baton delete-topic` deletes them with their log. | running.md, data.md |

## Migrations of collections

| | name | promise | source |
| --- | --- | --- | --- |
| P414 | migrate-order | A deploy is refused if a sorted collection would be out of order, also one that a migration takes. | deploys.md |

## Replacing log disks

| | name | promise | source |
| --- | --- | --- | --- |
| P415 | majority-disks | A starting log node adds what its peers' spools hold to its own before it catches up. So disks can be replaced one at a time, with or without a worker, and nothing acknowledged is lost. *Judged* by the older promises, in the plan `spools`. | running.md, recovery.md |

## Bases, layers and a bucket

| | name | promise | source |
| --- | --- | --- | --- |
| P416 | layers-whole | A base, its layers and the later deltas give the whole state, on empty disks or old ones. An old disk reads only the layers since, unless a base has come between. *Judged* by the older promises and by `layers.py`. | bases.md |
| P417 | bucket-holds | With a bucket, the log keeps the changes of one to three `layerMillis`, and those that come while a base is written. The bucket has the rest. | bases.md, settings.md |
| P418 | bucket-begin | Once every worker has the flags, a base moves the state to the bucket. A worker without them then refuses to start. A restore without them puts all of the state in the log. | bases.md |
| P419 | bucket-down | While the bucket is down, requests go on, workers with their disks restart, and the log keeps its deltas. A partition that no worker has waits. | bases.md |
| P420 | bucket-damage | A missing or damaged file is named, and never taken for empty. While the workers have their disks, a purge replaces every file. | bases.md |
| P421 | bucket-wrong | While a worker has another bucket, the leader names the file that it lacks, and commits no base or layer. | bases.md |
| P422 | bucket-deletes | No file is overwritten. Even a deposed leader deletes only bases that a committed snapshot has given up, and no cluster deletes another's files under a shared prefix. A copy of the log deletes none once the original has served a request since. | bases.md |
| P423 | bucket-purge | When a purge ends, the bucket has no value that was replaced before it began. It names the files of other clusters. | data.md, bases.md |
| P424 | layers-backup | A backup that has fallen behind the deltas copies the layers since. It restores every position that it prints, but none within a layer. *Judged* by `layers.py`. | bases.md, data.md |
| P425 | layers-export | An export moves on if layers replace what it reads, and fails if a new base does. It still holds every entity at the one mark that it prints. *Judged* by `layers.py`. | data.md |

## Failovers and large machines

| | name | promise | source |
| --- | --- | --- | --- |
| P426 | replay-from-cut | Standbys replay only the requests since the last snapshot was begun, and while the leader lives not those of a survivor's busy objects. The result is still that of the serial run. *Judged* by the older promises, in the plan `failovers`. | guarantees.md |
| P427 | processes | Each process of `--processes` is a worker like any other, with its standbys on other machines. One that fails starts again, SIGTERM has all leave, and killing the command kills all. A folder of one worker goes on as process 0. | running.md |
| P428 | id-filters | Filters of request IDs take at most an eighth of the heap's size beside it. Retries still get their first replies. | running.md, guarantees.md |

## Signed-in users

| | name | promise | source |
| --- | --- | --- | --- |
| P429 | user-marked | A signed-in user can call only the marked workflows. To that user no other exists. | guarantees.md, security.md |
| P430 | user-apart | A user can neither see nor use up another's request IDs, runs or watches. A retry with a newer token gets the first reply. | guarantees.md, security.md |
| P431 | user-token | A token needs a public-key signature, the issuer, the audience, a subject and an end, within 30 s. A watch ends with its token. | security.md |
| P432 | user-keys | An unknown key gets a 503, and is read within seconds. Known keys count while the issuer is down, also after a restart. | security.md |
| P433 | user-caller | `Request.caller()` is logged and erased as arguments are. It throws under a call token, and in a wake, an answer or a run. | security.md |

## Providers

| | name | promise | source |
| --- | --- | --- | --- |
| P434 | receiver-set | `baton effect set` replaces all that the class had, restarts nothing, and pauses requests as briefly as a deploy. Rates hold across it. | timers-and-effects.md |
| P435 | receiver-secrets | No secret from a file enters the log. A restored cluster has no receivers or webhooks, and a copied folder uses none. | guarantees.md, timers-and-effects.md |
| P436 | effect-host | An effect goes only to its receiver's host. A user's text cannot change the host or the rest of the path. | guarantees.md, timers-and-effects.md |
| P437 | webhook-signed | A webhook runs only with a right signature that has not run out, and otherwise gets a 401. | guarantees.md, timers-and-effects.md |
| P438 | webhook-once | A webhook commits at most once under its name, and its reply never expires. After an abort its next delivery runs anew, up to 100 times. | guarantees.md, timers-and-effects.md |

## History, SQL and Kafka

| | name | promise | source |
| --- | --- | --- | --- |
| P439 | history-whole | A history has every request that changed the entity from the position that it names on, and nothing that was purged. If a run differs from the log's digests, it stops with an error. | history.md |
| P440 | replay-same | A replay gives the request's first result, on the state that it saw. Neither command changes anything or sends an effect. | history.md |
| P441 | history-allowance | A worker answers one history at a time, within its allowance of time and memory, and otherwise gives a 409. | history.md |
| P442 | sync-one-position | All tables hold the state at the position in `sync_position`, through kills of the sync, the database or the cluster, and through deletions and deploys. | sql.md |
| P443 | sync-yours | The user's indexes, views and grants stay. Of two syncs on one schema the earlier stops, and another cluster's copy is refused without `--replace`. | sql.md |
| P444 | consume-once | Each committed record runs exactly once, in its partition's order, through kills, beside a second process and after a restore. | kafka.md |
| P445 | consume-failed | A record that fails has no effect and is listed, and its partition goes on. Dropped records and a topic made anew stop the command. | kafka.md |

## What has become weaker since 0.3.1

These follow from this release's changes:

- **P117 and P272.** A run no longer goes on in the new code, so an edit to `run()` does not mend a waiting run, as P113 had it. P366 to P369 replace them.
- **P115.** A run is deleted after a minute at the soonest, whatever `keepFor()` says.
- **P97 and P300.** Fewer added fields deploy without a migration, and no added record component does.
- **P87.** After a deploy, the feed may repeat its last line, so an entity can have two equal lines between two marks.
- **P26.** A reused ID gets the first reply, and no 409, if two calls differ only in their descriptions.
- **A frozen worker** is replaced after 2 s, and not 0.8 s, if it had announced a collection (P405).
- **A new commit may be on two log disks only,** for about 50 ms, or after a crash of all workers until one starts (P415).
- **With a bucket,** the log nodes no longer have all of the data, and the bucket must be as safe as they are (P417).
- **A copy of the log nodes' disks** that shares the bucket deletes what an idle original needs (P422).
- **By default** the log now also waits for an operator if the leader dies while one log node is down and another has just restarted (P411).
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
