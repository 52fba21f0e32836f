# The journal

One page for each decision: the problem, the options with their numbers, the choice, and what we guessed wrong.
[ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now.

## The twenty decisions that shape today's design

| | the decision | its pages |
| --- | --- | --- |
| 1 | The compiler splits bytecode, so `javac` owns the language. A method's saved state travels with the call where it can, which saves a hop. | [Splitting bytecode, not source](07-bytecode-against-source.md), [travelling frames](09-travelling-against-parking.md) |
| 2 | An abort is undone from a log of old values, so it costs only what was changed. | [How a change is undone](10-undo-method.md) |
| 3 | Entities share nothing that changes, and a getter may still return an entity's own state. | [A getter that returns the entity's own collection](30-getters.md) |
| 4 | Limits are counted and never timed, so every replay aborts at the same point. | [A price for every JDK call](52-pricing-the-jdk.md) |
| 5 | Libraries are compiled with the application, against an allow-list of the JDK. | [Compiling an application with its libraries](56-libraries.md) |
| 6 | A request that does not fit its batch is deferred, and a batch is logged only after it has run. | [Deferral in place of repair](62-deferral.md) |
| 7 | No step waits for every worker. A busy object stays on one thread, and its requests come to it. | [A scheduler in which no step waits for every worker](121-the-async-scheduler.md), [two hops to the host](471-two-hops-to-the-host.md) |
| 8 | One manifest commits many batches, as soon as the two quickest of three log nodes have it. | [Manifests of many batches](131-manifests-of-many-batches.md), [committing at a majority](489-committing-at-a-majority.md) |
| 9 | A worker admits what it can run in good time, and refuses the rest as it arrives. | [Admission by time](193-admission-by-time.md), [floods](484-floods.md) |
| 10 | A quiet worker rehearses on throw-away state, so that its code is compiled before a sale opens. | [The dress rehearsal](465-the-dress-rehearsal.md) |
| 11 | Kafka replicates the log. Baton's log nodes guard it against old disks, and a worker refuses a log that has gone back. | [The log engine](13-log-engine.md), [the workers witness every reply](350-workers-witness-every-reply.md) |
| 12 | The order of the log fences an old leader, so no clock and no majority of workers is needed. | [Fencing old leaders](16-fencing.md) |
| 13 | Snapshots are deltas in the log, which are merged into layers and may lie in a bucket. A worker's disk is only a cache. | [Snapshots](18-snapshots.md), [layers and a bucket](528-layers-and-a-bucket.md) |
| 14 | Recovery replays the input on all workers at once. A worker that is only slow rests, which needs no replay. | [Replay side by side](180-replay-side-by-side.md), [a slow worker rests](493-a-slow-worker-rests.md) |
| 15 | Timers and effects are state, and reach it again only as logged calls. | [Timers, effects and deletion](63-timers-and-effects.md) |
| 16 | A method that waits is stored as its named variables, and goes on in the code that it began with. | [Methods that wait](135-runs.md), [waiting runs keep their code](425-kept-code.md) |
| 17 | Baton needs no gateway: workers verify signed-in users and webhooks, and call providers themselves. | [Signed-in users](503-signed-in-users.md), [real providers](541-real-providers.md) |
| 18 | The feed, backups, histories and the copy in SQL only read the log. | [Data that leaves](64-data-that-leaves.md), [history and replay](497-history-and-replay.md) |
| 19 | A deploy loses nothing unless it is told to. Stored state goes on unchanged, or through a migration that the user wrote. | [Deploys that lose nothing unasked](47-deploys-that-lose-nothing.md), [migrations instead of inference](420-migrations.md) |
| 20 | Upgrades roll, and new formats wait until an operator raises the cluster version. | [Rolling upgrades](170-rolling-upgrades.md) |

## How to read the pages

The pages are numbered roughly in the order that they were written, with gaps, and are listed below by subject. They are not kept up to date. One that
a later decision has replaced says so at its top, and older ones use [older names](76-names.md) for classes and ideas.

Each page begins with the command that repeats it, or says that there is none. A command measures the code that is checked out, so an old figure
needs the commit that its page names. Many figures come from a busy machine. Run `source bin/jdk.sh` before `mvn`. [The raw output](results/README.md) of past runs is kept too.

## Bugs

Each fixed bug has [a page in `bugs/`](bugs/README.md). Two pages list every change of [0.2.1](changes-in-0.2.1.md) and of [0.3.0](changes-in-0.3.0.md).

## Decisions of 0.4.1

- [580. Only the winner of a claim reads the tail](580-outlines.md)
- [581. In a grid, a change must pay](581-a-change-must-pay.md)
- [640. A send waits for no backlog](640-a-send-waits-for-no-backlog.md)
- [670. The wait outside the engine, and the pauses](670-the-wait-outside-the-engine.md)
- [590. One digest, and a way past a replay that differs](590-one-digest-and-a-way-on.md)
- [620. Values from before a migration](620-old-values.md)
- [690. A failover in a large cluster](690-a-failover-in-a-large-cluster.md)
- [691. Origins share one queue](691-origins-share-one-queue.md)
- [692. A slow leader hands the lead on](692-a-slow-leader.md)
- [700. What a review cannot see in code](700-what-a-review-cannot-see-in-code.md)
- [710. Requests that dispute their objects go to one host](710-disputed-cohorts.md)

## Decisions of 0.4.0

- [419. One meaning for each word](419-one-meaning-for-each-word.md)
- [420. Migrations instead of inference](420-migrations.md)
- [421. One sweep for each migration](421-one-sweep-for-each-migration.md)
- [422. A schema in each jar](422-a-schema-in-each-jar.md)
- [425. Waiting runs keep their code](425-kept-code.md)
- [426. Migrations of waiting runs](426-migrations-of-runs.md)
- [430. One walker for the Java client's values](430-one-walker-for-values.md)
- [635. The first call's terms](635-the-first-calls-terms.md)
- [706. The map behind a view, and two retries that stay wrong](706-the-map-behind-a-view.md)
- [435. An offset counts only with the epoch that gave it](435-an-offset-counts-only-with-its-epoch.md)
- [436. The log's ID is pinned on each host](436-pinning-the-log.md)
- [437. Which known losses and wrong answers are limits](437-limits-are-not-bugs.md)
- [438. What a purge left](438-what-a-purge-left.md)
- [440. A secret for changes, and the owner for reads](440-a-secret-for-changes.md)
- [441. Both ends of a connection on loopback](441-both-ends-on-loopback.md)
- [442. Slips, tunnels, pages and late deploys](442-slips-and-tunnels.md)
- [443. Renewed certificates](443-renewed-certificates.md)
- [444. Upper-case IDs still do not expire](444-upper-case-ids.md)
- [445. Standbys on another machine](445-standbys-on-another-machine.md)
- [446. A winner that fails before its roster](446-a-winner-that-fails.md)
- [447. Output that nobody reads](447-output-that-nobody-reads.md)
- [448. Names that fail, and names with several addresses](448-names.md)
- [449. Updates on Kubernetes, proxies, and the heap's guard](449-kubernetes-proxies-and-the-heap.md)
- [450. The feed follows deploys](450-the-feed-follows-deploys.md)
- [451. Libraries' collections without their transient fields](451-collections-without-transient-fields.md)
- [452. Sources are UTF-8](452-sources-are-utf-8.md)
- [453. Pages that say only what they know](453-pages-say-what-they-know.md)
- [455. Measuring the opening, noise and floods](455-measuring-the-opening.md)
- [460. Checking migrations and the upgrade](460-checking-migrations-and-the-upgrade.md)
- [461. Two forms of migration, and no inference](461-two-forms-of-migration.md)
- [462. A secret for reads too](462-a-secret-for-reads.md)
- [465. The dress rehearsal](465-the-dress-rehearsal.md)
- [466. Options of the JIT, for a sudden load](466-options-of-the-jit.md)
- [470. Turns are paced by need](470-turns-are-paced-by-need.md)
- [471. Two hops to the host](471-two-hops-to-the-host.md)
- [472. A loop over cold entities takes one round trip](472-a-loop-takes-one-round-trip.md)
- [473. The rest of the serial path](473-the-rest-of-the-serial-path.md)
- [476. Digests from the undo log](476-digests-from-the-undo-log.md)
- [477. Seven ways to fetch a queue's next keys](477-seven-ways-to-fetch-the-next-keys.md)
- [478. What a sale still costs](478-what-a-sale-still-costs.md)
- [483. Answering each call of a batch when it is done](483-answering-each-call.md)
- [484. Telling a flood from a backlog](484-floods.md)
- [489. Committing at the speed of a majority](489-committing-at-a-majority.md)
- [493. A slow worker rests](493-a-slow-worker-rests.md)
- [494. What the scheduler keeps across generations](494-what-outlives-a-generation.md)
- [495. Foreseen collections, fills, and two faults of drains](495-pauses-that-are-no-deaths.md)
- [497. Which requests changed this entity?](497-history-and-replay.md)
- [500. Where the time goes on one host, and the collector's options](500-where-the-time-goes-on-one-host.md)
- [503. Signed-in users](503-signed-in-users.md)
- [510. Where the time goes on sixteen machines](510-where-the-time-goes-on-sixteen-machines.md)
- [511. Storage was left alone](511-storage-was-left-alone.md)
- [512. Tests of real processes wait for the cores](512-tests-wait-for-the-cores.md)
- [513. Spools become the default](513-spools-become-the-default.md)
- [514. The commit, once spools are the default](514-the-commit-after-spools.md)
- [600. A spool says what it may have lost](600-a-spool-says-what-it-may-have-lost.md)
- [601. Spools are off](601-spools-are-off.md)
- [680. Spools are retired](680-spools-are-retired.md)
- [681. The commit without spools](681-the-commit-without-spools.md)
- [517. A failover, stage by stage](517-a-failover-stage-by-stage.md)
- [518. Survivors keep their work](518-survivors-keep-their-work.md)
- [521. A busy host is a pipeline](521-a-busy-host-is-a-pipeline.md)
- [522. The admission window swung](522-the-window-swung.md)
- [523. The hot thread goes first](523-the-hot-thread-goes-first.md)
- [524. Long turns under a backlog](524-long-turns-under-a-backlog.md)
- [660. What a host still spends](660-what-a-host-still-spends.md)
- [528. Layers, and bases in a bucket](528-layers-and-a-bucket.md)
- [532. Placement that callers cannot steer](532-a-partitioner.md)
- [533. Fewer reads of a store that is larger than memory](533-stores-larger-than-memory.md)
- [534. One command for a large machine](534-a-large-machine.md)
- [538. How does the state reach SQL?](538-a-copy-in-postgresql.md)
- [539. How do Kafka's records come in, once and in order?](539-records-from-kafka.md)
- [541. Real providers](541-real-providers.md)
- [542. A trace follows a run](542-a-trace-follows-a-run.md)
- [544. Where the time goes in 0.4.0, on one host](544-where-the-time-goes-in-0.4.0.md)
- [550. Stolen time, and the opening at full size](550-stolen-time.md)
- [551. A thousand workers](551-a-thousand-workers.md)
- [552. A billion objects](552-a-billion-objects.md)
- [553. Sixteen machines again](553-sixteen-machines-again.md)
- [554. A resting worker serves a quiet cluster](554-a-resting-worker-serves-a-quiet-cluster.md)
- [555. Lanes, ports and shards in CI](555-lanes-ports-and-shards.md)
- [556. A copy of the log beside an idle original](556-a-copy-beside-an-idle-original.md)
- [557. Backups, exports and lists read ahead](557-reading-ahead.md)
- [562. Patience with a silent log node](562-patience-with-a-silent-log-node.md)
- [570. Power losses on separate machines](570-power-losses-on-separate-machines.md)
- [571. 128 machines](571-128-machines.md)
- [650. Where the time goes on 128 machines](650-where-the-time-goes-on-128-machines.md)
- [651. Links take turns](651-links-take-turns.md)
- [652. Hosts near the leader](652-hosts-near-the-leader.md)
- [653. Parts, and the driver's tunnel](653-parts-and-the-drivers-tunnel.md)
- [572. The release on sixteen machines](572-the-release-on-sixteen-machines.md)
- [610. Whose bucket it is](610-whose-bucket.md)
- [705. A reboot is an image](705-a-reboot-is-an-image.md)

What these changes came to is in [the results](results/wrong-answers-0.4.0.md).

## Decisions of 0.3.1

- [Digests of writes](310-digests-of-writes.md)
- [320. Records that were stored as copies](320-records-stored-as-copies.md)
- [Where a review learns what Kotlin declares](325-kotlin-in-the-review.md)
- [Cohorts: a floor under a host's throughput](340-cohorts.md)
- [Heavy requests wait at their origins](341-heavy-requests-wait-at-their-origins.md)
- [Three votes for the time](350-three-votes-for-the-time.md)
- [The workers witness every reply](350-workers-witness-every-reply.md)
- [Two waits that the witnesses do not end](351-two-waits-that-the-witnesses-do-not-end.md)
- [Whoever waits for a peer watches it](351-whoever-waits-watches.md)
- [A guard for the heap](375-a-guard-for-the-heap.md)
- [Deploys that cannot be told apart](380-deploys-that-cannot-be-told-apart.md)
- [A review runs generated calls across the switch](385-generated-calls-across-a-deploy.md)
- [`==` on equal strings in libraries stays true](386-identity-of-strings-in-libraries.md)
- [Tentative pledges](390-tentative-pledges.md)
- [What old log disks give away](391-what-old-log-disks-give-away.md)
- [What only a missing witness knows](392-what-only-a-missing-witness-knows.md)
- [Disputes between hosts, and a floor under the window](398-disputes-between-hosts.md)
- [An attempt at a secret hash for placement](399-a-keyed-placement.md)
- [Digests of large, busy entities](405-digests-of-large-busy-entities.md)
- [Rules that held by circumstance](406-rules-that-held-by-circumstance.md)
- [What only clocks can order](407-what-only-clocks-can-order.md)
- [413. No default key can outlast a restore](413-effects-after-a-restore.md)
- [416. Tests that had been weakened, or could fail by chance](416-tests-that-had-been-weakened.md)

## The compiler

| | |
| --- | --- |
| 05 | [Counting loops, allocation and the JDK's work](05-counted-limits.md) (partly superseded) |
| 06 | [What the checks refuse, and what they leave to the run](06-what-the-checks-refuse.md) (partly superseded) |
| 07 | [Splitting bytecode, not source](07-bytecode-against-source.md) |
| 08 | [Remote calls beneath the JDK's frames](08-calls-beneath-jdk-frames.md) |
| 09 | [Travelling frames against parked frames](09-travelling-against-parking.md) |
| 10 | [How a change is undone](10-undo-method.md) |
| 11 | [Values between entities, and stored state](11-values-between-entities.md) (partly superseded) |
| 20 | [Judging the compiler](20-judging-the-compiler.md) |
| 24 | [An independent check of the compiler](24-independent-check-compiler.md) |
| 30 | [A getter that returns the entity's own collection](30-getters.md) |
| 38 | [Reading what compiled code runs on](38-reading-steps.md) |
| 40 | [Closing the known corners](40-closing-the-corners.md) |
| 43 | [A second reading, and 350 small programs](43-second-reading.md) |
| 49 | [Allow-lists for statics and for subclasses of collections](49-allow-lists.md) |
| 51 | [Keys that are long, or that collide](51-long-and-colliding-keys.md) |
| 52 | [A price for every JDK call](52-pricing-the-jdk.md) |
| 56 | [Compiling an application with its libraries](56-libraries.md) |
| 57 | [The first project, and the release](57-first-project.md) |
| 106 | [What happens to a copy is told to its owner](106-what-happens-to-a-copy-is-told-to-its-owner.md) |
| 107 | [`==` on strings is refused](107-strings-have-no-identity.md) |
| 108 | [A stored lock gets its ID as it is decoded](108-ids-for-stored-locks.md) |
| 135 | [Methods that wait](135-runs.md) |
| 138 | [Indexes](138-indexes.md) |
| 152 | [Attempts to break the rules for values and text](152-attempts-on-values-and-text.md) |
| 153 | [The unknown cache of a clone, and three smaller wrong answers](153-unknown-caches-of-clones.md) |
| 157 | [Attempts to break runs](157-attempts-on-runs.md) |
| 158 | [Attempts to break indexes and `baton each`](158-attempts-on-indexes-and-each.md) |
| 162 | [Attempts on the caches of clones, and two commands that succeeded wrongly](162-attempts-on-clones.md) |
| 238 | [Large applications](238-large-applications.md) |
| 296 | [Every command, route and client](296-every-command-route-and-client.md) |

## Scheduling and speed

| | |
| --- | --- |
| 04 | [The state store](04-state-store.md) (superseded) |
| 12 | [The load driver, and an audit that scales](12-load-driver.md) |
| 14 | [Between workers](14-transport.md) |
| 19 | [How large a batch should be under overload](19-batch-size-under-overload.md) (superseded) |
| 23 | [The main job on 128 machines](23-fleet.md) (partly superseded) |
| 25 | [Scheduling a batch with a hot object](25-scheduling.md) (superseded) |
| 27 | [The main job on one host](27-one-host.md) (partly superseded) |
| 32 | [The stalls on 128 machines, and going round them](32-stalled-paths.md) |
| 33 | [Small batches](33-small-batches.md) |
| 34 | [A cheaper batch](34-a-cheaper-batch.md) (superseded) |
| 41 | [A second thread, and a thread that stays awake](41-a-second-thread.md) (superseded) |
| 42 | [When a huddle is not the end](42-aftermath-of-a-huddle.md) (superseded) |
| 44 | [A thousand workers on sixteen machines](44-thousand-workers.md) (partly superseded) |
| 45 | [Flat memory](45-flat-memory.md) (partly superseded) |
| 50 | [Measuring mixed traffic](50-measuring-mixes.md) |
| 55 | [Cheaper storage, with deletion and expiry](55-cheaper-storage.md) (partly superseded) |
| 62 | [Deferral in place of repair](62-deferral.md) |
| 71 | [The two schedulers side by side](71-two-schedulers.md) |
| 75 | [Smaller stores, fewer bases and a quicker start](75-smaller-stores.md) |
| 203 | [A worker that starts early, and a store that cannot be opened](203-a-worker-that-starts-early.md) |
| 204 | [What storing a sale costs](204-what-storing-a-sale-costs.md) |
| 205 | [Reads that wait for the disk, and recovering much state](205-state-larger-than-memory.md) |
| 80 | [One host again: polling, the heap warmer and the number of workers](80-one-host-again.md) |
| 92 | [A quicker hot path](92-a-quicker-hot-path.md) |
| 120 | [One interface for the scheduler](120-the-schedulers-interface.md) |
| 121 | [A scheduler in which no step waits for every worker](121-the-async-scheduler.md) |
| 141 | [Both schedulers on one host](141-both-schedulers-on-one-host.md) |
| 142 | [The async scheduler on sixteen machines](142-sixteen-machines.md) |
| 143 | [Making the async scheduler the default](143-the-default-scheduler.md) |
| 144 | [The whole job on sixteen machines](144-the-whole-job-on-sixteen-machines.md) |
| 145 | [More machines](145-more-machines.md) |
| 282 | [Small savings on hosts and shards](282-small-savings-on-hosts-and-shards.md) |
| 193 | [Why the async scheduler collapsed, and admission by time](193-admission-by-time.md) |
| 194 | [The async scheduler's frames, threads and manifests](194-frames-threads-and-manifests.md) |
| 195 | [Predicting keys from a request's arguments](195-predicted-keys.md) |
| 131 | [Manifests of many batches](131-manifests-of-many-batches.md) |
| 132 | [Replay in order on one worker](132-replay-in-order.md) |
| 133 | [What a shard spends on a request](133-what-a-shard-spends.md) |
| 217 | [An owner's cache misses](217-an-owners-cache-misses.md) |
| 218 | [A traveller goes straight to its host](218-straight-to-the-host.md) |
| 250 | [A shard's work, while it is in the cache](250-a-shard-in-the-cache.md) |
| 251 | [Luggage stays packed until its turn](251-luggage-stays-packed.md) |
| 244 | [Why hot events collapsed](244-why-hot-events-collapsed.md) |
| 245 | [A host's run queue](245-the-run-queue.md) |
| 246 | [Workflows whose hot objects are always new](246-gathering.md) |
| 247 | [Hot groups that seldom meet](247-groups-that-seldom-meet.md) |
| 256 | [Where a sale waits](256-where-a-sale-waits.md) |
| 257 | [When manifests are full](257-full-manifests.md) |
| 258 | [The leader's traffic does not wait for a turn](258-urgent-traffic.md) |
| 259 | [The async scheduler among 128 and 1,000 workers](259-async-in-large-clusters.md) |
| 159 | [Attempts to break the commit and the async scheduler](159-attempts-on-the-async-scheduler.md) |
| 237 | [Second attempts to break the async scheduler](237-second-attempts-on-the-async-scheduler.md) |
| 276 | [Third attempts to break the async scheduler](276-third-attempts-on-the-async-scheduler.md) |
| 262 | [Chains of cold objects](262-chains.md) |
| 263 | [Read storms, and the lone read](263-read-storms.md) |
| 264 | [Long and wide requests read hot objects where they are](264-remote-reads.md) |
| 265 | [Fetches that follow each other one by one](265-serial-fetches.md) |
| 266 | [Admitting less at once: wide requests, and cold starts](266-wide-requests-and-cold-starts.md) |
| 286 | [A slow cluster that stayed slow, and large replies](286-slow-clusters-and-large-replies.md) |
| 179 | [The whole suite on the async scheduler](179-the-suite-on-the-async-scheduler.md) |
| 229 | [Tests as strict as under rounds](229-as-strict-as-under-rounds.md) |
| 233 | [The fault scenarios on the async scheduler](233-the-fault-scenarios-on-the-async-scheduler.md) |
| 230 | [Deleting the round scheduler](230-deleting-rounds.md) |
| 272 | [Why a call was slow](272-why-a-call-was-slow.md) |
| 180 | [Replay side by side](180-replay-side-by-side.md) |
| 185 | [The async scheduler's memory, and its long requests](185-memory-at-hosts.md) |
| 186 | [Where busy objects go, and how a queue finds its next key](186-placement.md) |

## Staying right through failures

| | |
| --- | --- |
| 13 | [The log engine, and log nodes that come back on an old disk](13-log-engine.md) |
| 15 | [Failover: quick, without throwing out the healthy](15-failover.md) (partly superseded) |
| 16 | [Fencing old leaders with nothing but an ordered log](16-fencing.md) |
| 17 | [What the fault simulator found](17-simulator-findings.md) |
| 18 | [Snapshots: deltas in the log, copies to the standbys](18-snapshots.md) |
| 21 | [A deploy, a join and a leave under load](21-changes-under-load.md) |
| 26 | [An independent check of the promises under faults](26-independent-check-faults.md) |
| 28 | [A second independent check, on the finished code](28-independent-check-final.md) |
| 29 | [A retry after a deploy](29-retries-after-a-deploy.md) |
| 31 | [Workers that are slow, or half cut off](31-slow-and-half-cut-workers.md) |
| 35 | [Damage to the small files of a log node](35-log-node-damage.md) |
| 36 | [A log node that is cut off or slow](36-log-node-trouble.md) |
| 37 | [A third independent check, after the speed work](37-independent-check-again.md) |
| 39 | [Three stalls, and a reading of the runtime](39-reading-the-runtime.md) |
| 46 | [A fourth independent check: TLS, damage, full disks and clocks](46-independent-check-last.md) |
| 47 | [Deploys that lose nothing unasked](47-deploys-that-lose-nothing.md) |
| 54 | [Settings: ranges, and the values that must agree](54-settings-that-must-agree.md) |
| 58 | [An independent check of the deferring scheduler](58-independent-check-deferral.md) |
| 59 | [A worker that is 20 ms away](59-network-latency.md) |
| 60 | [Where the time of an outage goes](60-outages.md) (partly superseded) |
| 61 | [Zones](61-zones.md) |
| 63 | [Timers, effects and deletion](63-timers-and-effects.md) |
| 175 | [Effects' own keys, and answers that say too much](175-keys-and-answers-of-effects.md) |
| 176 | [A rate for the whole cluster](176-pacing-effects.md) |
| 66 | [Legal calls that are dear together](66-hostile-batches.md) |
| 67 | [A request that kills its worker](67-quarantine.md) |
| 68 | [Showing that the scheduler's rare events meet crashes](68-rare-events-and-crashes.md) |
| 72 | [An independent check of timers, effects, deletion, reads, the feed and backups](72-independent-check-features.md) |
| 73 | [Taking seconds out of a recovery](73-recovery-time.md) |
| 267 | [The stages of a pause, and snapshots by load](267-the-stages-of-a-pause.md) |
| 268 | [How long a silence](268-how-long-a-silence.md) |
| 269 | [Cold code at a failover](269-cold-code-at-a-failover.md) |
| 270 | [Planned changes under load](270-planned-changes-under-load.md) |
| 277 | [A reading of recovery and change](277-a-reading-of-recovery-and-change.md) |
| 278 | [Filling standbys from their owners](278-filling-standbys-from-their-owners.md) |
| 279 | [Two lost workers, and slow ones](279-two-lost-workers-and-slow-ones.md) |
| 74 | [The time that the tests take](74-time-of-the-tests.md) |
| 78 | [The names that can never change, and the cycles around them](78-frozen-names.md) |
| 79 | [One fault harness, and where each earlier fault went](79-one-fault-harness.md) |
| 93 | [Faults on twelve machines](93-faults-on-twelve-machines.md) |
| 94 | [An independent check of 0.2.0](94-independent-check-0.2.0.md) |
| 95 | [Planted bugs and the judges](95-planted-bugs-and-the-judges.md) |
| 96 | [Verdicts on what 0.2.0 admitted](96-verdicts-on-old-admissions.md) |
| 97 | [Attempts to break the fixes of 0.2.1](97-attempts-to-break-the-fixes.md) |
| 100 | [A deploy may change any hash code that has not escaped](100-escaped-hash-codes.md) |
| 101 | [A deploy tries stored collections under the new code](101-trying-stored-collections.md) |
| 103 | [A jar of an earlier compiler runs no new call](103-outdated-jars.md) |
| 104 | [Saying that a deploy cannot be undone](104-deploys-that-cannot-be-undone.md) |
| 110 | [Dates that no retention time expires](110-dates-that-no-retention-expires.md) |
| 111 | [Only `init` founds a cluster](111-only-init-founds-a-cluster.md) |
| 112 | [A lone worker asks the log for the time](112-a-lone-worker-asks-the-log-for-the-time.md) |
| 130 | [Formats that can grow](130-formats-that-can-grow.md) |
| 170 | [An operator raises the cluster version](170-rolling-upgrades.md) |
| 171 | [A worker drains before it leaves](171-draining.md) |
| 150 | [Attempts to break the review of a deploy](150-attempts-on-deploys.md) |
| 160 | [A deploy compares the code that steers a search](160-walks.md) |
| 161 | [Searches again: fewer ordinary loops, more structures](161-walks-again.md) |
| 227 | [One search, from the review to the switch](227-one-search-to-the-switch.md) |
| 228 | [Indexes with no static, shared answers and upper-case IDs](228-erased-indexes-and-shared-answers.md) |
| 226 | [Following a sorted list, and a comparator, to wherever they are used](226-orders-that-are-passed-on.md) |
| 154 | [Attempts to break the rules for the log](154-attempts-on-the-log.md) |
| 164 | [Copies of the code that 0.2 logged](164-copies-of-old-code.md) |
| 165 | [The check of a log node's disk, as a state machine](165-the-disk-check-as-a-state-machine.md) |
| 166 | [Log nodes that move, and followers on slow links](166-log-nodes-that-move.md) |
| 167 | [Stopping and starting log nodes](167-stopping-and-starting-log-nodes.md) |
| 156 | [Checking the promises again, with runs and indexes](156-checking-the-promises-again.md) |
| 222 | [Checking the promises under both schedulers](222-checking-both-schedulers.md) |
| 223 | [A storm that took every copy of a record](223-a-storm-that-took-every-copy.md) |
| 224 | [Two histories of the log](224-two-histories-of-the-log.md) |
| 225 | [A resignation that crashed an empty log node](225-a-resignation-without-an-address.md) |
| 274 | [Checking the promises under the async scheduler](274-checking-the-async-scheduler.md) |
| 275 | [Second readings of changed tests](275-second-readings-of-changed-tests.md) |
| 304 | [Checking the promises of 0.3.0](304-checking-the-release.md) |
| 305 | [More second readings of changed tests](305-more-second-readings.md) |
| 290 | [An entity that is changed back](290-an-entity-that-is-changed-back.md) |
| 291 | [Aiming crashes at rare paths](291-aiming-crashes.md) |

## The ways in

| | |
| --- | --- |
| 01 | [What a call looks like in the log](01-call-bytes.md) |
| 02 | [The HTTP front, and what TLS costs](02-http-front.md) |
| 03 | [How the Java client is typed](03-typed-client.md) |
| 22 | [One worker's console shows the whole cluster](22-console.md) |
| 48 | [The stored form of an entity](48-stored-form.md) |
| 53 | [Clients that hold connections, do not read, or come from another web site](53-hostile-http-clients.md) |
| 64 | [The feed, backups and erasure read the log](64-data-that-leaves.md) |
| 211 | [What HTTP, JSON and the drivers cost](211-cost-of-the-front.md) |
| 212 | [HTTP/2](212-http2.md) |
| 213 | [Limited tokens, and files that change](213-limited-tokens.md) |
| 172 | [Backups to a bucket, seconds behind](172-backups-to-a-bucket.md) |
| 65 | [Finding an abort's stack trace by running it again](65-seeing-it-run.md) |
| 69 | [A deploy that edits a constant](69-parts-of-constants.md) |
| 70 | [Reads that are not logged](70-reads.md) |
| 81 | [A log and a backup that every later version must read](81-kept-log-and-backup.md) |
| 102 | [A reply names the order of a sorted result](102-the-order-of-a-result.md) |
| 115 | [No text is read as something else](115-text-read-as-something-else.md) |
| 116 | [A mark is one token](116-a-mark-is-one-token.md) |
| 117 | [What leaves a worker unasked](117-transient-fields-and-exposure.md) |
| 139 | [`baton each`](139-each.md) |
| 241 | [Watching a read](241-watching-a-read.md) |
| 242 | [Numbers in TypeScript](242-numbers-in-typescript.md) |

## Reading the code

| | |
| --- | --- |
| 76 | [Names, old and new](76-names.md) |
| 77 | [Modules, settings and constructors](77-structure.md) |
| 90 | [A newcomer follows a checkout, and adds a command](90-a-newcomer.md) |
| 91 | [A second reading of the tests](91-second-reading-of-the-tests.md) |
| 140 | [The tests, side by side](140-tests-side-by-side.md) |
