# Bugs

A page for each bug that was fixed: how it showed, its cause, the fix and the test. An ID such as `log-1` names the reproduction that first showed it, and reproductions of one bug share a page.
The bugs that are still open are in [the known issues](../../docs/known-issues.md), and the decisions are in [the journal's index](../README.md).

## The bugs of 0.4.0

- [The Java client used only the first address of a name](retries-first-address.md)
- [Every worker read the control stream's tail, again and again](limits-2-all-workers-read-the-tail.md)
- [Accepted chains were held for 30 s, and their rate collapsed](ledger-1-accepted-chains-waited.md)
- [A large cluster stopped itself about once a minute](dismissals-that-did-not-pay.md)
- [Another call passed for a retry, and a retry for another call](retries-what-json-does-not-show.md)
- [Views were paired with the wrong map, or with none](retries-views-of-maps.md)
- [`baton pending --limit 1000` ended a worker](core-3-listing-what-is-pending.md)
- [After a purge, a rehearsal wrote erased calls to disk again](tools-1-rehearsal-writes-erased-calls.md)
- [A receiver that hung held up every other class of effect](core-1-a-backlog-holds-up-other-effects.md)
- [`baton each` and `baton answer` quit while all workers restarted](commands-quit-while-workers-restart.md)
- [A reply held something of its process, and the next replay stopped every worker](replay-replies-with-words-of-a-process.md)
- [The digest of writes was computed in two ways](replay-two-ways-to-digest.md)
- [A default method called `count` linked to a stand-in's inner method](replay-inner-names-of-stand-ins.md)
- [The only way past a replay that differed gave up acknowledged requests](replay-only-way-out-lost-requests.md)
- [Waiting runs went on in the unit from before a migration](releases-1-old-units.md)
- [Old units in an ended run's result, and in code that 0.4.0 had kept](deploy-old-values-that-nobody-judged.md)
- [A move handed an answer to a wait for another type](deploy-answer-of-another-type.md)
- [A constructor changed a new field through a callback](deploy-new-field-changed-by-a-callback.md)
- [Partly open: stored keys were missed after an accepted deploy](deploy-keys-that-made-up-calls-missed.md)
- [A small field overfilled an entity, and a slow order held up a review](deploy-small-fields-and-slow-orders.md)
- [A moved run went back to its old code](releases-2-move-was-never-stored.md)
- [The migration of a merged branch never ran](releases-3-number-used-twice.md)
- [A migration made two objects of one, and passed over constants](releases-9-one-object-became-two.md)
- [Seven gaps in the new rules for migrations](rollout-1-gaps-in-the-rules-for-migrations.md)
- [An old call's tip became a discount](releases-10-parameters-beside-an-optional.md)
- [The way back was refused with no warning, and other untrue lines of a review](releases-4-no-warning-of-the-way-back.md)
- [A deploy was refused for an entity that had been mended](releases-12-overwritten-forms.md)
- [Three accepted deploys that changed what a run or an entity could do](deploy-handlers-folds-and-sizes.md)
- [A Kafka offset was stored without its history](connectors-1-offsets-without-their-history.md)
- [A report read nulls across a deploy, and a deploy dropped users' objects](connectors-5-nulls-across-a-deploy.md)
- [The copy in SQL changed some values](connectors-10-values-that-the-copy-changed.md)
- [A sync behind a pooler lost changes](edges-1-sync-behind-a-pooler.md)
- [The Java client could not take a large result, and a cut response became an answer](connectors-16-large-results-and-cut-responses.md)
- [TypeScript dropped optional arguments, and read a missing field as undefined](connectors-17-typescript-and-absent-members.md)
- [Commands never got past a frozen worker](edges-4-commands-and-a-frozen-worker.md)
- [A job passed over a new subclass, and two smaller finds at the edges](edges-6-stale-code-slow-lines-and-deflate.md)
- [A withdrawn key went on admitting, and ordinary tokens were refused](access-1-keys-and-tokens.md)
- [An echoed secret entered the log, and a heading was a secret](access-2-secrets-in-answers-and-files.md)
- [A caller could use up a webhook's or a user's ID](access-3-ids-that-baton-derives.md)
- [True retries got a 409, and a wrapped cause kept an address](echo-1-true-retries-got-409.md)
- [A request without pins ended its worker](cohort-request-without-pins.md)
- [A reload of the console charged twice](console-reload-charged-twice.md)
- [A worker with a full disk emptied the last copy](limits-4-a-full-worker-empties-the-last-copy.md)
- [A bucket that was down filled the workers' disks](limits-3-a-scan-holds-up-compaction.md)
- [A bucket that was down stopped the cluster at the next change](vault-1-an-old-copy-needs-the-bucket.md)
- [Bases were deleted by a copy, or written to the wrong bucket](vault-3-whose-file-and-whose-bucket.md)
- [An identical image deleted bases, and a lost index of 0.4.0 was never replaced](vault-10-an-identical-image.md)
- [`delete-topic` deleted a sibling](vault-9-delete-topic-deleted-a-sibling.md)
- [A worker of a copied log joined the original](vault-13-a-worker-of-a-copy-joins-the-original.md)
- [A lost file was found late, and blocked its own repair](vault-11-a-lost-file-blocks-its-repair.md)
- [Requests to the bucket hung, were cut off, or left copies](public-1-requests-to-the-bucket.md)
- [Tests failed by chance on a crowded host](tests-that-failed-by-chance.md)
- [mended-1 to 3: a spool forgot its loss, and a new disk waited beside 0.4.0](spools-forget-their-losses.md)
- [A starved log node set every reply's wait](starved-log-node.md)
- [spools-2, 4: the cluster went on without commits that two spools had lost](spools-2-two-spools-lose-a-commit.md)
- [spools-5: one bit in a spool's small file made a node discard its log](spools-5-one-bit-discards-a-disk.md)
- [spools-1, 3: a takeover waited for a spool whose node was well](spools-1-a-takeover-waits-for-a-fenced-node.md)
- [spools-6: a takeover never ended on a slow link](spools-6-a-takeover-on-a-slow-link.md)
- [K15, K17: an effect, a copy of a spool and a start each went ahead of what made them safe](log-ahead-of-a-sync.md)
- [tools-2: a log was known by its topics alone, and a topic by its name](log-known-by-its-topics.md)
- [Open: more than three log nodes outlast less than a majority should](log-more-than-three-nodes.md)
- [limits-1: a cut between two log nodes stopped all trims](limits-1-one-stream-stops-all-trims.md)

## The bugs of what 0.4.0 added

- [A consumer missed a restore, and other finds in the shop's commands](shop-finds.md)

## The bugs of 0.3.1

- [A resting worker refused the calls of an idle cluster](resting-worker-refused-calls.md), which no release had
- [A float in a result was rounded twice, and other finds in the walker of values](../results/test-of-client-values.md)
- [A copy of the log deleted the bases of an idle original](../556-a-copy-beside-an-idle-original.md), before 0.4.0 was released
- [Log nodes ran out of memory on a TLS alert](old-port.md)
- [A leader with bad links was taken back at once](leader-with-bad-links-was-taken-back.md)

## The bugs of 0.3.0, and those that their fixes caused

- [N40: an entity that could not be encoded stopped every worker](N40-entity-that-cannot-be-encoded.md)
- [N43: workers that restarted with smaller heaps died in the replay](N43-replay-on-smaller-heaps.md)
- [Kotlin's unsigned numbers went out negative](apps-1-unsigned-numbers.md)
- [Builders added a fee twice, and results lost parts or their classes](apps-2-builders-and-parts-with-no-form.md)
- [A stale `subList` ended the feed for good](apps-5-stale-view-ended-the-feed.md)
- [The hash of a `LongAdder` stopped the cluster](apps-8-hash-of-an-adder.md)
- [A Kotlin `sequence` that reads entities was refused](apps-9-sequence-was-refused.md)
- [A repeated deploy cancelled the new code's runs](audit-1-repeated-drop-wait.md)
- [Damage to a backup showed only at its restore](backup-damage-showed-at-the-restore.md)
- [A cache of a `long` did not work in a frozen object](cache-of-a-long.md)
- [A committed effect was never delivered](callers-1-effects-that-no-sweep-found.md)
- [A wait for a run that is not kept ended with a 404](callers-11-wait-for-a-deleted-run.md)
- [The Java client changed more kinds of result](callers-2-more-results-that-the-client-changed.md)
- [A change of generation forgot `Retry-After`](check-5-retry-after-was-forgotten.md)
- [A log node that crashed beside a silent one waited for it](check-6-crash-beside-a-silent-log-node.md)
- [Ordinary map keys made valid JSON fail, and stopped every worker](clients-1-table-of-names.md)
- [A worker that had missed a deploy denied a run](clients-10-stale-worker-said-unknown.md)
- [A committed answer was called refused, and an empty optional was no answer](clients-11-answers-by-hand.md)
- [An ID with a space at its end ran twice, and a respelt decimal got a 409](clients-16-padded-id-and-respelt-decimal.md)
- [An answer that waited through a deploy lost the new fields](clients-17-answer-read-by-old-code.md)
- [A slow read never returned in a busy client, and a drain failed a wait](clients-22-slow-reads-and-waits.md)
- [One caller's argument got a whole batch rejected](clients-5-one-entry-rejected-its-batch.md)
- [The Java client changed values silently](clients-6-the-java-clients-values.md)
- [cohorts-1: one timeout starves later long calls](cohorts-1-one-timeout-starves-long-calls.md)
- [The seat map showed wrong owners, was "Live" when it was not, and hung in three tabs](console-seat-map.md)
- [The console showed what was not true](console-shows-what-is-not-true.md)
- [core-1: one read stops a restored cluster](core-1-reservations-overtake-the-clock.md)
- [core-2: passing `this` to a busy entity filled the heap](core-2-passing-this-filled-the-heap.md)
- [core-3: a long chase began again for each link, and silenced other objects](core-3-long-chase-began-again.md)
- [core-4: a key with the time or a counter collapses a hot object](core-4-keys-that-change-between-tries.md)
- [core-5: a kill made a good call abort for good](core-5-a-kill-makes-a-good-call-abort.md)
- [The daily purge emptied state that was set aside](daily-purge-emptied-a-last-copy.md)
- [Gaps in the review of constants, indexes and sizes](deploy-constants-indexes-and-sizes.md)
- [A dry run missed acknowledged writes](deploy-dry-run-missed-writes.md)
- [A review's generated calls had no budget](deploy-generated-calls-had-no-budget.md)
- [An accepted deploy looked for keys in other places](deploy-misplaced-keys.md)
- [A deploy added a comparator, and did not say that it could not be undone](deploy-new-comparator-had-no-warning.md)
- [A search that fell behind stopped the cluster](deploy-slow-search-stopped-the-cluster.md)
- [A stored range blocked every deploy that used no index](deploy-stored-range-of-an-index.md)
- [A purge missed a dropped value after a rollback](desk-1-dropped-field-after-a-rollback.md)
- [A worker that was cut off wrote erased data back](desk-2-late-appends-after-a-purge.md)
- [A store that could not be opened was emptied unasked, or never](disks-1-2-a-store-that-cannot-be-opened.md)
- [Workers went on with one replica](disks-3-one-replica.md)
- [One log node's certificate stopped every worker that started](disks-4-one-failed-handshake.md)
- [What the first fixes of the client and the commands broke](edges-1-what-the-first-fixes-broke.md)
- [A value class was read as another type](edits-1-value-class-is-read-as-another.md)
- [A default was ignored, and null landed in a type that has none](edits-2-kotlin-default-is-ignored.md)
- [A type changed where no signature showed it, and the run was stuck](edits-3-user-3-hidden-type-arguments.md)
- [A new field filled the heap](edits-4-added-field-filled-the-heap.md)
- [A stored object changed under past orders](edits-5-kotlin-object-changes.md)
- [A new property lost its initialiser](edits-6-kotlin-initialiser-is-skipped.md)
- [Stored lambdas changed places](edits-7-kotlin-lambdas-change-places.md)
- [A snapshot and an overdue request waited for each other](a-stalled-cut-stopped-all-positions.md)
- [Retries alone kept a cluster waiting for snapshots](empty-batches-waited-for-snapshots.md)
- [Unchanged arguments were refused](exact-1-2-unchanged-arguments-were-refused.md)
- [A property's accessors still took unsigned numbers for signed](exact-4-unsigned-properties.md)
- [One host's clock set the cluster's time](fleet-1-one-hosts-clock-sets-the-time.md)
- [Six workers expelled the other twenty-four](fleet-2-one-row-expelled-the-majority.md)
- [A path that dropped large packets stopped the cluster](fleet-3-link-that-drops-large-packets.md)
- [A cut that nobody noticed blocked every planned change](fleet-4-unseen-cut-blocks-every-change.md)
- [Frames for unreachable standbys filled a heap](fleet-5-unsent-frames-filled-a-heap.md)
- [A deposed leader went on granting calls](fleet-6-deposed-leader-granted-permits.md)
- [A flood on slow workers waited for over half a minute](floods-waited-over-half-a-minute.md)
- [Requests that wait for a frozen worker kept out all others](frozen-worker-fills-the-window.md)
- [guards-1: after a crash in a rolling upgrade of the JDK, neither JDK could replay](guards-1-two-jdks-in-one-generation.md)
- [A resumed job ran a line twice](guards-10-resumed-job-ran-a-line-twice.md)
- [Without a token, any user of the host could run code on a worker](guards-11-any-local-user-deployed.md)
- [A note beside a token undid the revocation of another](guards-12-a-slip-undid-a-revocation.md)
- [An index kept a removed key as a fence](guards-13-fence-kept-a-removed-key.md)
- [Request IDs, a private key and control characters were printed](guards-2-secrets-and-controls-in-output.md)
- [A request that had begun outlasted its token](guards-3-access-outlasted-a-token.md)
- [guards-4: a replay on another JDK changed committed values, and nothing stopped](guards-4-a-replay-changed-stored-values.md)
- [guards-4b: a stored `ZonedDateTime` moved when its zone's rules changed](guards-4b-a-stored-zoned-time-moved.md)
- [`baton each` skipped entities or changed keys, and exited with 0](guards-5-each-did-part-of-its-job.md)
- [`cluster start` ignored a new token](guards-6-start-ignored-a-new-token.md)
- [A deploy did not name the code that it replaced](guards-8-9-user-5-deploys-name-their-code.md)
- [A large worker that had gone was awaited for ever](heaps-1-retired-large-worker.md)
- [heaps-2 and heaps-4: a large request was weighed by the sizes before it](heaps-2-sizes-after-a-large-request.md)
- [heaps-3: the replay of a request that added much killed the small workers](heaps-3-replay-of-a-growing-request.md)
- [A leader of 0.3.0 kept out the worker that a replay waited for](heaps-5-old-leader-kept-a-large-worker-out.md)
- [Small owners held a large call's changes twice](heaps-6-owners-held-a-delta-twice.md)
- [The review refused ordinary edits, and missed two wrong values](initials-ordinary-edits.md)
- [An index changed its type behind a helper, and a cast could not be removed](known-index-helpers-and-unchecked-casts.md)
- [`==` was false of one record, which an earlier version had stored as copies](language-2-user-4-records-lose-their-identity.md)
- [A deploy emptied the inherited fields of anonymous classes](language-4-inherited-fields-of-anonymous-classes.md)
- [A migrated object behaved otherwise until it was encoded again](language-5-migrated-object-behaves-otherwise.md)
- [Editing a comparison was refused, for a constant that nobody touched](language-6-user-9-comparison-renames-constants.md)
- [The values of an index that came back had no methods](language-7-index-values-lost-their-methods.md)
- [Members waited too long for a roster that was lost](lasting-1-long-wait-for-a-lost-roster.md)
- [A worker that was told to stop waited 30 s, and made the next wait too](leave-waited-for-witnesses.md)
- [A stored value and one kill stopped every worker](ledger-1-digest-showed-what-the-jdk-shares.md)
- [A stream that had gone back passed once other records had filled it](log-a-filled-hole.md)
- [One-way cuts between log nodes stalled streams](log-one-way-cuts.md)
- [A laggard led beside two empty disks](lognode-1-11-laggard-beside-two-empty-disks.md)
- [A replaced log node crashed as it joined an old cluster](lognode-10-new-node-crashed.md)
- [Four log nodes had no way back from two lost disks](lognode-12-four-nodes-had-no-way-back.md)
- [Running processes lost a log whose nodes had all moved](lognode-2-clients-lose-a-moved-log.md)
- [A worker saw the log lose records, and served at its next start](lognode-3-4-a-seen-loss-was-forgotten.md)
- [The last moment before a blackout was lost unnoticed](lognode-5-the-last-moment-was-lost.md)
- [A worker on an empty disk served an old log before its witness had started](lognode-6-an-empty-worker-started-first.md)
- [lognode-7: a backup erased the only copy of acknowledged requests](lognode-7-backup-erased-its-only-copy.md)
- [A backup refused its folder after the log had dropped an unacknowledged record](lognode-8-backup-read-a-record-that-was-dropped.md)
- [Garbage at the end of two copies stopped the log](lognode-9-garbage-after-a-power-loss.md)
- [Long chains through a hot object collapsed when their queue was split](long-chains-split-between-hosts.md)
- [Workers refused the right log when it came back](losses-1-right-log-was-refused.md)
- [A second old copy of the log ended a worker's objection](losses-2-second-old-copy-ended-the-objection.md)
- [A message that overtook the roster ended the generation](members-1-a-message-overtakes-the-roster.md)
- [A list of one's own got another comparator](meters-1-own-list-got-another-comparator.md)
- [A new field sent every read to a slow host](meters-2-new-field-slowed-every-read.md)
- [A call that keeps copies gets a 503 at every try](meters-3-kept-copies-got-no-abort.md)
- [Caseless comparisons of short texts were too cheap](meters-4-short-caseless-comparisons.md)
- [Readers and writers keep entities that new fields have grown](meters-5-codecs-kept-grown-entities.md)
- [operator-1: a copy of a cluster's folder sent real effects](operator-1-copy-of-a-folder-sent-effects.md)
- [A purge gave up at one late trim, and kept silent about another topic](operator-10-purge-gave-up.md)
- [`baton status` succeeded while a worker was missing](operator-2-status-without-a-worker.md)
- [`baton cluster down` left workers running](operator-3-cluster-down-left-workers.md)
- [operator-4: a follower dropped the positions that it had printed](operator-4-follower-dropped-printed-positions.md)
- [operator-5: a restore into a folder named `log` was not served](operator-5-restore-into-a-folder-named-log.md)
- [operator-7: a restore named a mark past new requests](operator-7-restore-named-a-late-mark.md)
- [Erased values outlasted their bound by a sixteenth of the feed](operator-8-erasure-outlasted-its-bound.md)
- [The record of a wake kept its entity's key](operator-9-record-of-a-wake-kept-its-key.md)
- [Workers with slow syncs answered nothing](outage-1-slow-syncs-answered-nothing.md)
- [An upgrade to HTTP/2 tunnelled through a proxy](outside-1-upgrade-through-a-proxy.md)
- [A proxy could cache a look-up, or hold back the feed](outside-11-proxies-kept-responses.md)
- [outside-12: a bucket that ignored conditional writes was accepted](outside-12-bucket-that-ignores-conditions.md)
- [outside-13: an upload that failed was listed](outside-13-failed-upload-was-listed.md)
- [outside-14: one broken response ended a follower](outside-14-broken-response-ended-a-follower.md)
- [Kafka 3 refused the far dates of records](outside-15-kafka-3-refused-the-dates.md)
- [A cache of `baton aot` crashed on an older processor](outside-2-cache-held-machine-code.md)
- ["Still in progress" became a payment's final answer](outside-3-still-running-as-an-answer.md)
- [outside-4: a follower whose token had expired never ended](outside-4-follower-with-expired-keys.md)
- [outside-5: the parts of an upload differed in size](outside-5-parts-of-unequal-size.md)
- [A command waited for ever, or gave up at once, on a broken connection](outside-7-commands-and-broken-connections.md)
- [A delivered `Effect<Void>` was repeated for ever](outside-8-delivered-effect-was-repeated.md)
- [outside-9: a backup that had succeeded blamed a second writer](outside-9-lost-reply-to-the-listing.md)
- [Five log nodes missed an old disk beside damage and a laggard](pledges-1-five-nodes-miss-an-old-disk.md)
- [A purge said nothing of a log node's damaged-* files](purge-overlooked-damaged-files.md)
- [record-1: an entity within its limit stopped every worker for good](record-1-entity-larger-than-a-file.md)
- [After any deploy, a call aborted, or a read that writes succeeded](record-2-3-a-rehash-showed.md)
- [An inner object of a `Deletable` could not be stored](redeploy-1-inner-object-of-a-deletable.md)
- [A new field missed the changes inside its `List.of`](redeploy-2-changes-inside-a-list.md)
- [The first assignment of a `try` was skipped](redeploy-3-first-assignment-of-a-try.md)
- [A deploy that removed a wait could not be repeated](redeploy-4-repeated-drop-wait.md)
- [An entity with an inner object could not become `Deletable`](redeploy-6-inner-objects-and-deletable.md)
- [A Kotlin variable that could not be null was refused](redeploy-7-smart-casts.md)
- [A waiting Kotlin run took the other branch](redeploy-8-half-folded-flag.md)
- [The first deploy after an upgrade was refused](redeploy-9-first-deploy-refused.md)
- [An answer in Latin-1 committed with U+FFFD](reports-1-charset-of-an-answer.md)
- [A placeholder inside a header was sent as it stood](reports-2-placeholder-in-a-header.md)
- [A second flag for one class dropped the first](reports-7-repeated-flag.md)
- [Refusals that missed their cause, and a request that was dropped](reports-8-refusals-of-job-files.md)
- [A restore failed if a backup deleted a file under it](restore-under-a-backup.md)
- [A restored log is taken for broken if its first leader dies early](restored-log-is-taken-for-broken.md)
- [restores-1: a job called an entity twice if its key was shared](restores-1-job-called-a-shared-key-twice.md)
- [restores-2: `baton each` refused every worker of 0.3.0](restores-2-each-refused-older-workers.md)
- [restores-3: a collection in another order passed for a retry](restores-3-another-order-passes-for-a-retry.md)
- [restores-4: `baton dev` founded an empty cluster around a restore](restores-4-empty-cluster-around-a-restore.md)
- [restores-5: the Java client tried a constructor in every order, for every object](restores-5-constructor-tried-in-every-order.md)
- [More constructors, and setters, changed a value twice](restores-6-more-constructors-ran-twice.md)
- [An assignment inside a block lost its place as an initialiser](reviews-1-2-initialisers-inside-blocks.md)
- [Edits to a run were refused for types that its variables never had](reviews-3-4-run-variables-inferred-wrongly.md)
- [A companion's constant counted as part of a hash code](reviews-5-companion-changes-a-hash-code.md)
- [A value record moved the other parts of a constant](reviews-6-value-record-moves-places.md)
- [Copies of a record were taken for other objects](reviews-7-copies-of-records.md)
- [A stored object changed as its property moved to the superclass](reviews-8-property-moves-to-a-superclass.md)
- [After two log nodes moved, the log never served](runbook-1-two-moved-log-nodes.md)
- [The upgrade's deploy did nothing, and succeeded](runbook-2-upgrade-deployed-nothing.md)
- [Edits of numbers, elements and effects misled waiting runs](runs-kotlin-numbers-and-elements.md)
- [scheduler-2: under a second of work took 9 to 18 s to replay](scheduler-2-a-slow-replay-of-large-entities.md)
- [Kotlin's variables changed their types unnoticed](second-1-2-reviews-9-10-kotlin-variables.md)
- [A new field was null, or got the lambda of another constructor](second-3-initialisers-were-misread.md)
- [A new field's value was misread around a handler](second-4-assignments-around-handlers.md)
- [A record that 0.3.0 never made moved the parts of a constant](second-6-unused-record-of-0-3-0.md)
- [A stall of shared storage cost most of the workers](stalls-1-4-shared-storage-cost-most-workers.md)
- [The time stayed behind clocks that were right](stalls-2-3-the-time-stayed-behind.md)
- [state-1: the replay of a large worker's request killed the small ones](state-1-replay-of-a-large-workers-request.md)
- [A joiner's stalled disk blocked joins and leaves](state-2-stalled-disk-blocks-joins-and-leaves.md)
- [One stalled disk stopped the next generation](state-3-stalled-disk-stops-the-next-generation.md)
- [state-4: the input since the last snapshot filled every heap](state-4-the-tail-fills-every-heap.md)
- [Two workers with one name kept a cluster from starting](state-5-twin-keeps-a-cluster-from-starting.md)
- [state-6: a large worker's request overwhelmed its small owners](state-6-large-request-on-small-owners.md)
- [stress-1: large calls piled up at a hot object's host](stress-1-calls-pile-up-at-a-host.md)
- [stress-2: the cluster does not recover from too many long calls](stress-2-backlog-of-long-calls.md)
- [A job with long replies could not resume](stress-3-job-with-long-replies-could-not-resume.md)
- [stress-4: many readers of one large result killed their worker](stress-4-many-readers-of-one-large-result.md)
- [One call filled a heap](stress-5-one-call-filled-a-heap.md)
- [A loop of caseless comparisons ran for minutes](stress-6-caseless-comparisons-ran-for-minutes.md)
- [stress-7: many calls on entities of megabytes filled the heaps](stress-7-entities-of-megabytes.md)
- [stress-8: long reads are lost while their clients resend them](stress-8-resent-long-reads.md)
- [Workers of 0.3.0 refused a restored topic](sweeps-1-restored-topic-refused-0-3-0.md)
- [The `Retry-After` of a 202 was ignored](sweeps-2-retry-after-of-a-202-was-ignored.md)
- [An `Error` behind a view ended the feed](sweeps-5-error-ended-the-feed.md)
- [A log of 0.3.0 with many adders did not replay](sweeps-6-log-with-adders-did-not-replay.md)
- [The feed gave a 410 for a mark that it kept](sweeps-7-feed-gave-410-for-a-kept-mark.md)
- [The deploys of `baton dev` had one position](tabs-1-devs-deploys-had-one-position.md)
- [A read ended the console's doubt](tabs-2-a-read-ended-the-consoles-doubt.md)
- [Reports of an earlier generation passed for complete](tabs-4-reports-of-an-earlier-generation.md)
- [A new field stayed zero, and a null passed the review](third-2-two-gaps-in-the-review.md)
- [Only a worker can check how it makes an argument](third-3-the-worker-checks-arguments.md)
- [A smart cast was refused, and a tested null passed](third-5-nulls-and-smart-casts.md)
- [An initialiser that could not be read was taken for none](third-6-7-unread-initialisers.md)
- [A log node believed whoever held a peer's third port](third-port-believed-strangers.md)
- [tools-1: a backup printed a position that it did not hold](tools-1-backup-printed-an-open-position.md)
- [A purge began its new files too early](tools-3-purge-began-its-files-too-early.md)
- [Undoing one deploy undid two](tools-7-two-deploys-had-one-position.md)
- [trains-1: chases filled a small heap](trains-1-chases-filled-a-small-heap.md)
- [upgrade-1: after `baton raise-version`, a kill stopped a cluster that still ran code of 0.3.0](upgrade-1-old-code-stops-after-a-raise.md)
- [An inherited workflow compiled, and aborted at every call](user-1-inherited-workflow-always-aborts.md)
- [Unedited sources, and an edit of an inner class, were refused](user-10-11-enclosing-objects.md)
- [A `final` local changed its value in a waiting run](user-2-a-folded-constant-changed.md)
- [The worker, OpenAPI, the TypeScript client and the commands disagreed on forms](user-6-forms-of-maps-and-zeros.md)
- [A run could not be kept for ever, or add an answer to a `Long`](user-7-8-ordinary-runs-failed.md)
- [Retries with a set beside a list were judged wrongly](wire-1-retries-with-sets-and-lists.md)
- [The Java client checked another maker than a worker calls](wire-2-the-client-chose-another-maker.md)
- [A result with a lock or a formatter was unreadable](wire-4-result-with-a-lock.md)
- [A worker under sudo never joined](wire-6-worker-under-sudo.md)
- [A log node at an IPv6 literal did not start](wire-7-log-node-at-an-ipv6-literal.md)
- [An upgrade step for `baton each` did not work](vintage-1-one-job-for-several-subclasses.md)
- [One new entry made a whole map unreadable](shops-9-more-unreadable-results.md)
- [An answer was refused for letters that it does not keep](shops-8-illegible-letters-that-nobody-reads.md)
- [An exception with its own `getMessage` was no longer caught](shops-5-exception-with-its-own-message.md)
- [The Java client changed or refused results that 0.3.0 read](shops-1-results-of-0-3-0-changed.md)
- [A large call never got over a slow link to the log](recheck-3-large-call-on-a-slow-link.md)
- [A `cluster up` that was refused had already stopped every worker](recheck-2-refused-cluster-up-stopped-the-workers.md)
- [A second cut during a purge hid the first](recheck-1-second-cut-hid-the-first.md)
- [An empty new field passed for a lost key](placement-4-new-fields-passed-for-lost-keys.md)
- [One failed read skipped the comparison of last records](log-one-failed-read-skipped-the-comparison.md)
- [Workers called a sound batch corrupt](log-a-sound-batch-was-called-corrupt.md)
- [A worker that was told to stop stayed for a joiner that had gone](leave-waited-for-a-joiner-that-had-gone.md)
- [Kotlin's accessors had no declared types](forms-8-kotlin-accessors.md)
- [The feed showed the insides of some collections](forms-7-the-feed-showed-the-insides-of-collections.md)
- [A generic effect's body did not say which record it held](forms-6-generic-effects.md)
- [More unchanged arguments were refused](forms-4-unset-fields-were-refused.md)
- [The Java client refused unchanged records, and reordered others](forms-1-records-in-the-java-client.md)
- [A linked set or map arrived in another order](exact-3-linked-sets-were-reordered.md)
- [Three more ordinary edits were refused](edited-3-ordinary-edits.md)
- [A waiting Kotlin run took the branch of a new run's value](edited-2-folded-tests.md)
- [A new field stayed empty if a method filled it through another](edited-1-value-through-a-setter.md)
- [Setters run out of order, and some constants are copied](carts-1-2-setters-and-constants.md)

## The bugs of 0.2

- [The log served without records that were only behind damage](log-1-records-behind-damage.md)
- [An empty, old or damaged replica led, and the good ones were cut to match](log-1-short-replica-leads.md)
- [The successor of a killed controller halted](log-3-successor-halts.md)
- [log-4, log-20, log-21 and promises-2: a deposed broker's end was taken for the present](log-4-deposed-leader.md)
- [A leader that its followers could not call kept its streams](log-4-leader-that-nobody-can-call.md)
- [log-5: one bit in an index made a worker skip records](log-5-gap-in-a-read.md)
- [Damage that no checksum shows](log-6-damage-without-a-checksum.md)
- [One disk that disagreed about the log stopped the other two](log-9-a-disk-that-disagrees.md)
- [A starting log node trusted answers that were out of date, and could vote twice](log-10-answers-of-different-rounds.md)
- [log-11 and log-12: a worker erased the last copy, or mixed two histories](log-11-12-workers-are-witnesses.md)
- [A log node that restarted while another was down waited for it](log-13-restart-while-another-is-down.md)
- [log-14: with one log node down, a slow disk answered nothing](log-14-slow-disk.md)
- [log-19: `baton dev` took a damaged last record for a torn one](log-19-damaged-last-record.md)
- [scheduler-1, scheduler-1b: a collection is changed while a transaction waits inside it](scheduler-1-collection-changed-under-a-fiber.md)
- [scheduler-3: after a deploy, a replay writes what the first run only read](scheduler-3-replay-rewrites-old-layouts.md)
- [scheduler-4: an abort's trace makes `baton dev` refuse its own log](scheduler-4-trace-of-a-split-run.md)
- [scheduler-5, hostile-5: a request over many entities got a 503 for ever](scheduler-5-wide-request-is-never-answered.md)
- [scheduler-6, scheduler-7: a queue of long requests holds the clock, or a hot object](scheduler-6-long-turns-of-reservations.md)
- [scheduler-8: a long wake that looks up keys made from its ID never commits](scheduler-8-long-wake-and-its-id.md)
- [values-1, values-3, values-3b, values-3c, values-5: a guess was taken for a fact](values-1-may-be-in-state.md)
- [values-2: a stored `subList` changed its class](values-2-stored-sublist.md)
- [values-4: storing over 256 values froze others](values-4-pins-between-stored-copies.md)
- [values-6: a read could not loop over a synchronized map](values-6-read-fills-a-cache.md)
- [values-7: a read marked an entry of a static map](values-7-entry-of-a-constant.md)
- [compiler-1, compiler-3, compiler-7, compiler-8: identity hashes reached replies](compiler-1-identity-hashes-in-replies.md)
- [compiler-2: a cached view froze an entity's own map](compiler-2-cache-freezes-state.md)
- [compiler-4, compiler-6: an argument could skip its constructor](compiler-4-arguments-skip-constructors.md)
- [compiler-5: a lambda in a static `Collector` could use mutable statics](compiler-5-kept-lambdas.md)
- [compiler-9, hostile-3: state that could not be encoded was committed](compiler-9-state-that-cannot-be-encoded.md)
- [compiler-10, hostile-4: a stored value read back as another, or not at all](compiler-10-state-that-cannot-be-decoded.md)
- [compiler-11: a cache that was filled through a copy forgot its first value](compiler-11-cache-forgets-first-value.md)
- [recovery-1, scheduler-2, hostile-1: a replay filled the heap of one worker after another](recovery-1-replay-fills-the-heap.md)
- [recovery-2, scheduler-9: a long replay lost its connections, and got its hosts dismissed](recovery-2-long-replay-is-silent.md)
- [recovery-3: a restore never ended on a slow link](recovery-3-restore-on-a-slow-link.md)
- [recovery-4, recovery-7: the cluster waited for a restore that it did not need](recovery-4-paced-restore.md)
- [recovery-5: abandoned calls crowd out all answers](recovery-5-abandoned-calls.md)
- [recovery-6: a base overran a slow log, and ended one generation after another](recovery-6-base-overruns-a-slow-log.md)
- [recovery-8: a store that had lost its bounds took an old file for a new one](recovery-8-store-reuses-a-stray-file.md)
- [recovery-9: workers of 256 MB ran out of memory with no fault](recovery-9-small-workers-run-out-of-memory.md)
- [data-1, data-5, data-17, data-20: the review of a deploy followed declared types](data-1-review-follows-types.md)
- [data-2, data-3, data-4, record-2: a stored name came to mean something else](data-2-names-change-meaning.md)
- [data-6 and hostile-7: a dead receiver stalled every call](data-6-dead-receiver-stalls-calls.md)
- [data-7: a backup mixed two histories](data-7-backup-of-two-histories.md)
- [data-8 and promises-3: an export left out acknowledged writes, and succeeded](data-8-old-export.md)
- [data-10, data-11: a queued call outlived the code that had read it](data-10-queued-calls.md)
- [data-13: one wrong clock moved the cluster's time](data-13-one-wrong-clock.md)
- [data-14: commands succeeded although their output was lost](data-14-lost-output.md)
- [data-15: a retry lost its first reply once its workflow was read-only](data-15-retry-becomes-a-read.md)
- [data-16: a purge kept the values of dropped fields](data-16-purge-keeps-dropped-fields.md)
- [data-18: a deploy left out the code of pending effects](data-18-code-of-stored-objects.md)
- [operations-1, hostile-11, hostile-12: a cluster forgot its log, topic and tokens](operations-1-cluster-forgets-its-settings.md)
- [operations-2, operations-6: a folder reached another cluster](operations-2-folder-reaches-another-cluster.md)
- [operations-3: a batch ran, and was told that it never had](operations-3-batch-runs-and-gets-a-413.md)
- [operations-4: a start deleted files that were not Baton's](operations-4-deletes-the-users-files.md)
- [operations-5, operations-7, operations-9: text depended on the shell or the JVM](operations-5-commands-change-text.md)
- [operations-8: the feed went on across a restore](operations-8-feed-across-a-restore.md)
- [operations-10, data-12, data-19: the Java client changed values, and hid a commit](operations-10-client-changes-values.md)
- [operations-11: a fast first clock expired every new call](operations-11-fast-first-clock.md)
- [operations-12, data-9: an export lost the class of a value, and the contents of a subclass](operations-12-export-loses-classes.md)
- [operations-13: `dev` kept code under the fingerprint of other sources](operations-13-code-under-other-sources.md)
- [operations-14: the testkits used the machine's locale and zone](operations-14-testkit-follows-the-machine.md)
- [hostile-2: changing the case of a text took quadratic time, for free](hostile-2-prices-of-text.md)
- [hostile-2, hostile-5: the quarantine never learns of a request that sticks, or of a read that fills a heap](hostile-2-stuck-requests-are-not-blamed.md)
- [hostile-6: timers under colliding keys killed workers](hostile-6-colliding-timers.md)
- [hostile-8: writing the digits of a result was free](hostile-8-digits-of-a-result-are-free.md)
- [hostile-9: a request searched two large entities a thousand times, and its replay stopped everybody](hostile-9-repeated-searches.md)
- [hostile-10: calls into the JDK allocated gigabytes before they were charged](hostile-10-jdk-calls-allocate-for-free.md)
- [hostile-13: the message of an abort had no limit](hostile-13-abort-message-has-no-limit.md)
- [hostile-14: readers of the feed filled the heap](hostile-14-feed-readers-fill-the-heap.md)
- [hostile-15: silent strangers used up a worker's files](hostile-15-silent-strangers.md)
- [A stranger spoke for a log node that was down](hostile-16-a-stranger-speaks-for-a-log-node.md)
- [hostile-17: an orderly leave refused heavy requests](hostile-17-leave-refuses-large-requests.md)
- [hostile-18: two kills put an honest request in quarantine for a minute](hostile-18-innocent-request-in-quarantine.md)
- [record-1: a comment hid part of a regular expression from its estimate](record-1-regex-with-a-comment.md)
- [record-3: locks gave other answers than the JDK's](record-3-locks.md)
- [record-4: the judge let a 410 excuse a lost reply](record-4-expiry-excuses-a-lost-reply.md)
- [K47: a leader's `allocatedBytes` was checked against its own heap only](K47-leaders-limit-exceeds-a-heap.md)
- [K50, K52, K48: two silences on large clusters, and keys with one hash](K50-K52-K48-silences-and-one-hash.md)
- [K51: batches shrank although their time did not depend on their size](K51-batches-shrink-for-nothing.md)
- [Cached entities filled the heap, with no fault and one client](cache-fills-the-heap.md)
- [A cache that was slightly too small kept almost nothing](cache-thrashes.md)
- [A claim gave up while Kafka was still failing over](claim-gives-up-too-soon.md)
- [A log node stayed out of sync after its clock had jumped](controller-clock-jump.md)
- [No deploy could pass over an anonymous collection that 0.2.0 had stored](deploy-anonymous-collections.md)
- [A deploy could change the order of a stored sorted collection through a callback](deploy-indirect-orders.md)
- [A deploy with a long review could never pass](deploy-long-reviews.md)
- [A rename changed the type of pending effects](deploy-renamed-effect.md)
- [K43: a full log node ended with a `ClassCastException`](full-log-disk.md)
- [Small collections took several times the heap that the cache counted](heap-estimate-of-collections.md)
- [Partly open: a post of calls with thousands of long keys slows everybody](hostile-large-rehearsals.md)
- [A request that stored one value in many entities filled the heap](hostile-one-value-in-many-entities.md)
- [`==` was true of a string and a new one that equals it](identity-of-strings.md)
- [Two reversals of one comparator were not equal](java-reversed-comparators.md)
- [K42: the log nodes' disks filled](k42-log-disks-fill.md)
- [Open: a post of calls that each allocate much can cost a failover](large-allocations-pause-a-worker.md)
- [Opening a store took one large record on each core](large-records-at-a-start.md)
- [The last log node took five minutes to stop](last-log-node-does-not-stop.md)
- [A consumer group stopped every log node](log-compaction-looks-like-damage.md)
- [An even number of log nodes could wait for ever after a blackout](log-even-number-of-nodes.md)
- [A later log folder beside copies that were put back and have run](log-later-folder-beside-old-copies.md)
- [A blackout can drop a record that was read but never acknowledged](log-read-but-never-acknowledged.md)
- [The last voter could lead an epoch that had had a leader](log-sole-voter-leads-an-epoch-again.md)
- [A new client was evicted to make room for older, silent connections](newcomer-evicted-for-older-connections.md)
- [P11, P13: long waits on a cold cluster under heavy conflict](overload-long-waits.md)
- [A backup with many batches after its last snapshot could not be restored](restore-of-many-batches.md)
- [The simulator audited the disks while a standby was still being built](standby-is-late-for-the-audit.md)
- [A store kept what an unfinished restore had written, through every purge](store-keeps-an-unfinished-restore.md)
- [A stored `subList` threw in `Testkit.plain` after an abort](testkit-sublist-after-an-abort.md)
- [`Testkit.plain` kept what the application's code did during an undo](testkit-undo-runs-application-code.md)
- [Workers went on appending after the topic's settings had become unsafe](topic-settings-change.md)
- [The way back from an upgrade ended in a log that 0.2.0 could not read](upgrade-way-back.md)
- [Smaller bugs in values, with no ID](values-smaller-things.md)
