# The journal

One page for each decision: the problem, the options with their numbers, the choice, and what we guessed wrong.
[ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now.

The pages are numbered roughly in the order that they were written, with gaps, and are listed here by subject. They are not kept up to date. One that
a later decision has replaced says so at its top, and older ones use [older names](76-names.md) for classes and ideas.

Each page begins with the command that repeats it, or says that there is none. A command measures the code that is checked out, so an old figure
needs the commit that its page names. Many figures come from a busy machine. Run `source bin/jdk.sh` before `mvn`. [The raw output](results/README.md) of past runs is kept too.

## Fixes of 0.3.1

The decisions:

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

The bugs of 0.3.0, and those that their fixes caused:

- [N40: an entity that could not be encoded stopped every worker](bug-N40-entity-that-cannot-be-encoded.md)
- [N43: workers that restarted with smaller heaps died in the replay](bug-N43-replay-on-smaller-heaps.md)
- [Kotlin's unsigned numbers went out negative](bug-apps-1-unsigned-numbers.md)
- [Builders added a fee twice, and results lost parts or their classes](bug-apps-2-builders-and-parts-with-no-form.md)
- [A stale `subList` ended the feed for good](bug-apps-5-stale-view-ended-the-feed.md)
- [The hash of a `LongAdder` stopped the cluster](bug-apps-8-hash-of-an-adder.md)
- [A Kotlin `sequence` that reads entities was refused](bug-apps-9-sequence-was-refused.md)
- [A repeated deploy cancelled the new code's runs](bug-audit-1-repeated-drop-wait.md)
- [Damage to a backup showed only at its restore](bug-backup-damage-showed-at-the-restore.md)
- [A cache of a `long` did not work in a frozen object](bug-cache-of-a-long.md)
- [A committed effect was never delivered](bug-callers-1-effects-that-no-sweep-found.md)
- [A wait for a run that is not kept ended with a 404](bug-callers-11-wait-for-a-deleted-run.md)
- [The Java client changed more kinds of result](bug-callers-2-more-results-that-the-client-changed.md)
- [A change of generation forgot `Retry-After`](bug-check-5-retry-after-was-forgotten.md)
- [A log node that crashed beside a silent one waited for it](bug-check-6-crash-beside-a-silent-log-node.md)
- [Ordinary map keys made valid JSON fail, and stopped every worker](bug-clients-1-table-of-names.md)
- [A worker that had missed a deploy denied a run](bug-clients-10-stale-worker-said-unknown.md)
- [A committed answer was called refused, and an empty optional was no answer](bug-clients-11-answers-by-hand.md)
- [An ID with a space at its end ran twice, and a respelt decimal got a 409](bug-clients-16-padded-id-and-respelt-decimal.md)
- [An answer that waited through a deploy lost the new fields](bug-clients-17-answer-read-by-old-code.md)
- [A slow read never returned in a busy client, and a drain failed a wait](bug-clients-22-slow-reads-and-waits.md)
- [One caller's argument got a whole batch rejected](bug-clients-5-one-entry-rejected-its-batch.md)
- [The Java client changed values silently](bug-clients-6-the-java-clients-values.md)
- [cohorts-1: one timeout starves later long calls](bug-cohorts-1-one-timeout-starves-long-calls.md)
- [The seat map showed wrong owners, was "Live" when it was not, and hung in three tabs](bug-console-seat-map.md)
- [The console showed what was not true](bug-console-shows-what-is-not-true.md)
- [core-1: one read stops a restored cluster](bug-core-1-reservations-overtake-the-clock.md)
- [core-2: passing `this` to a busy entity filled the heap](bug-core-2-passing-this-filled-the-heap.md)
- [core-3: a long chase began again for each link, and silenced other objects](bug-core-3-long-chase-began-again.md)
- [core-4: a key with the time or a counter collapses a hot object](bug-core-4-keys-that-change-between-tries.md)
- [core-5: a kill made a good call abort for good](bug-core-5-a-kill-makes-a-good-call-abort.md)
- [The daily purge emptied state that was set aside](bug-daily-purge-emptied-a-last-copy.md)
- [Gaps in the review of constants, indexes and sizes](bug-deploy-constants-indexes-and-sizes.md)
- [A dry run missed acknowledged writes](bug-deploy-dry-run-missed-writes.md)
- [A review's generated calls had no budget](bug-deploy-generated-calls-had-no-budget.md)
- [An accepted deploy looked for keys in other places](bug-deploy-misplaced-keys.md)
- [A deploy added a comparator, and did not say that it could not be undone](bug-deploy-new-comparator-had-no-warning.md)
- [A search that fell behind stopped the cluster](bug-deploy-slow-search-stopped-the-cluster.md)
- [A stored range blocked every deploy that used no index](bug-deploy-stored-range-of-an-index.md)
- [A purge missed a dropped value after a rollback](bug-desk-1-dropped-field-after-a-rollback.md)
- [A worker that was cut off wrote erased data back](bug-desk-2-late-appends-after-a-purge.md)
- [A store that could not be opened was emptied unasked, or never](bug-disks-1-2-a-store-that-cannot-be-opened.md)
- [Workers went on with one replica](bug-disks-3-one-replica.md)
- [One log node's certificate stopped every worker that started](bug-disks-4-one-failed-handshake.md)
- [What the first fixes of the client and the commands broke](bug-edges-1-what-the-first-fixes-broke.md)
- [A value class was read as another type](bug-edits-1-value-class-is-read-as-another.md)
- [A default was ignored, and null landed in a type that has none](bug-edits-2-kotlin-default-is-ignored.md)
- [A type changed where no signature showed it, and the run was stuck](bug-edits-3-user-3-hidden-type-arguments.md)
- [A new field filled the heap](bug-edits-4-added-field-filled-the-heap.md)
- [A stored object changed under past orders](bug-edits-5-kotlin-object-changes.md)
- [A new property lost its initialiser](bug-edits-6-kotlin-initialiser-is-skipped.md)
- [Stored lambdas changed places](bug-edits-7-kotlin-lambdas-change-places.md)
- [Retries alone kept a cluster waiting for snapshots](bug-empty-batches-waited-for-snapshots.md)
- [Unchanged arguments were refused](bug-exact-1-2-unchanged-arguments-were-refused.md)
- [A property's accessors still took unsigned numbers for signed](bug-exact-4-unsigned-properties.md)
- [One host's clock set the cluster's time](bug-fleet-1-one-hosts-clock-sets-the-time.md)
- [Six workers expelled the other twenty-four](bug-fleet-2-one-row-expelled-the-majority.md)
- [A path that dropped large packets stopped the cluster](bug-fleet-3-link-that-drops-large-packets.md)
- [A cut that nobody noticed blocked every planned change](bug-fleet-4-unseen-cut-blocks-every-change.md)
- [Frames for unreachable standbys filled a heap](bug-fleet-5-unsent-frames-filled-a-heap.md)
- [A deposed leader went on granting calls](bug-fleet-6-deposed-leader-granted-permits.md)
- [A flood on slow workers waited for over half a minute](bug-floods-waited-over-half-a-minute.md)
- [Requests that wait for a frozen worker kept out all others](bug-frozen-worker-fills-the-window.md)
- [guards-1: after a crash in a rolling upgrade of the JDK, neither JDK could replay](bug-guards-1-two-jdks-in-one-generation.md)
- [A resumed job ran a line twice](bug-guards-10-resumed-job-ran-a-line-twice.md)
- [Without a token, any user of the host could run code on a worker](bug-guards-11-any-local-user-deployed.md)
- [A note beside a token undid the revocation of another](bug-guards-12-a-slip-undid-a-revocation.md)
- [An index kept a removed key as a fence](bug-guards-13-fence-kept-a-removed-key.md)
- [Request IDs, a private key and control characters were printed](bug-guards-2-secrets-and-controls-in-output.md)
- [A request that had begun outlasted its token](bug-guards-3-access-outlasted-a-token.md)
- [guards-4: a replay on another JDK changed committed values, and nothing stopped](bug-guards-4-a-replay-changed-stored-values.md)
- [guards-4b: a stored `ZonedDateTime` moved when its zone's rules changed](bug-guards-4b-a-stored-zoned-time-moved.md)
- [`baton each` skipped entities or changed keys, and exited with 0](bug-guards-5-each-did-part-of-its-job.md)
- [`cluster start` ignored a new token](bug-guards-6-start-ignored-a-new-token.md)
- [A deploy did not name the code that it replaced](bug-guards-8-9-user-5-deploys-name-their-code.md)
- [A large worker that had gone was awaited for ever](bug-heaps-1-retired-large-worker.md)
- [heaps-2 and heaps-4: a large request was weighed by the sizes before it](bug-heaps-2-sizes-after-a-large-request.md)
- [heaps-3: the replay of a request that added much killed the small workers](bug-heaps-3-replay-of-a-growing-request.md)
- [A leader of 0.3.0 kept out the worker that a replay waited for](bug-heaps-5-old-leader-kept-a-large-worker-out.md)
- [Small owners held a large call's changes twice](bug-heaps-6-owners-held-a-delta-twice.md)
- [The review refused ordinary edits, and missed two wrong values](bug-initials-ordinary-edits.md)
- [An index changed its type behind a helper, and a cast could not be removed](bug-known-index-helpers-and-unchecked-casts.md)
- [`==` was false of one record, which an earlier version had stored as copies](bug-language-2-user-4-records-lose-their-identity.md)
- [A deploy emptied the inherited fields of anonymous classes](bug-language-4-inherited-fields-of-anonymous-classes.md)
- [A migrated object behaved otherwise until it was encoded again](bug-language-5-migrated-object-behaves-otherwise.md)
- [Editing a comparison was refused, for a constant that nobody touched](bug-language-6-user-9-comparison-renames-constants.md)
- [The values of an index that came back had no methods](bug-language-7-index-values-lost-their-methods.md)
- [Members waited too long for a roster that was lost](bug-lasting-1-long-wait-for-a-lost-roster.md)
- [A worker that was told to stop waited 30 s, and made the next wait too](bug-leave-waited-for-witnesses.md)
- [A stored value and one kill stopped every worker](bug-ledger-1-digest-showed-what-the-jdk-shares.md)
- [A stream that had gone back passed once other records had filled it](bug-log-a-filled-hole.md)
- [One-way cuts between log nodes stalled streams](bug-log-one-way-cuts.md)
- [A laggard led beside two empty disks](bug-lognode-1-11-laggard-beside-two-empty-disks.md)
- [A replaced log node crashed as it joined an old cluster](bug-lognode-10-new-node-crashed.md)
- [Four log nodes had no way back from two lost disks](bug-lognode-12-four-nodes-had-no-way-back.md)
- [Running processes lost a log whose nodes had all moved](bug-lognode-2-clients-lose-a-moved-log.md)
- [A worker saw the log lose records, and served at its next start](bug-lognode-3-4-a-seen-loss-was-forgotten.md)
- [The last moment before a blackout was lost unnoticed](bug-lognode-5-the-last-moment-was-lost.md)
- [A worker on an empty disk served an old log before its witness had started](bug-lognode-6-an-empty-worker-started-first.md)
- [lognode-7: a backup erased the only copy of acknowledged requests](bug-lognode-7-backup-erased-its-only-copy.md)
- [A backup refused its folder after the log had dropped an unacknowledged record](bug-lognode-8-backup-read-a-record-that-was-dropped.md)
- [Garbage at the end of two copies stopped the log](bug-lognode-9-garbage-after-a-power-loss.md)
- [Long chains through a hot object collapsed when their queue was split](bug-long-chains-split-between-hosts.md)
- [Workers refused the right log when it came back](bug-losses-1-right-log-was-refused.md)
- [A second old copy of the log ended a worker's objection](bug-losses-2-second-old-copy-ended-the-objection.md)
- [A message that overtook the roster ended the generation](bug-members-1-a-message-overtakes-the-roster.md)
- [A list of one's own got another comparator](bug-meters-1-own-list-got-another-comparator.md)
- [A new field sent every read to a slow host](bug-meters-2-new-field-slowed-every-read.md)
- [A call that keeps copies gets a 503 at every try](bug-meters-3-kept-copies-got-no-abort.md)
- [Caseless comparisons of short texts were too cheap](bug-meters-4-short-caseless-comparisons.md)
- [Readers and writers keep entities that new fields have grown](bug-meters-5-codecs-kept-grown-entities.md)
- [operator-1: a copy of a cluster's folder sent real effects](bug-operator-1-copy-of-a-folder-sent-effects.md)
- [A purge gave up at one late trim, and kept silent about another topic](bug-operator-10-purge-gave-up.md)
- [`baton status` succeeded while a worker was missing](bug-operator-2-status-without-a-worker.md)
- [`baton cluster down` left workers running](bug-operator-3-cluster-down-left-workers.md)
- [operator-4: a follower dropped the positions that it had printed](bug-operator-4-follower-dropped-printed-positions.md)
- [operator-5: a restore into a folder named `log` was not served](bug-operator-5-restore-into-a-folder-named-log.md)
- [operator-7: a restore named a mark past new requests](bug-operator-7-restore-named-a-late-mark.md)
- [Erased values outlasted their bound by a sixteenth of the feed](bug-operator-8-erasure-outlasted-its-bound.md)
- [The record of a wake kept its entity's key](bug-operator-9-record-of-a-wake-kept-its-key.md)
- [Workers with slow syncs answered nothing](bug-outage-1-slow-syncs-answered-nothing.md)
- [An upgrade to HTTP/2 tunnelled through a proxy](bug-outside-1-upgrade-through-a-proxy.md)
- [A proxy could cache a look-up, or hold back the feed](bug-outside-11-proxies-kept-responses.md)
- [outside-12: a bucket that ignored conditional writes was accepted](bug-outside-12-bucket-that-ignores-conditions.md)
- [outside-13: an upload that failed was listed](bug-outside-13-failed-upload-was-listed.md)
- [outside-14: one broken response ended a follower](bug-outside-14-broken-response-ended-a-follower.md)
- [Kafka 3 refused the far dates of records](bug-outside-15-kafka-3-refused-the-dates.md)
- [A cache of `baton aot` crashed on an older processor](bug-outside-2-cache-held-machine-code.md)
- ["Still in progress" became a payment's final answer](bug-outside-3-still-running-as-an-answer.md)
- [outside-4: a follower whose token had expired never ended](bug-outside-4-follower-with-expired-keys.md)
- [outside-5: the parts of an upload differed in size](bug-outside-5-parts-of-unequal-size.md)
- [A command waited for ever, or gave up at once, on a broken connection](bug-outside-7-commands-and-broken-connections.md)
- [A delivered `Effect<Void>` was repeated for ever](bug-outside-8-delivered-effect-was-repeated.md)
- [outside-9: a backup that had succeeded blamed a second writer](bug-outside-9-lost-reply-to-the-listing.md)
- [Five log nodes missed an old disk beside damage and a laggard](bug-pledges-1-five-nodes-miss-an-old-disk.md)
- [A purge said nothing of a log node's damaged-* files](bug-purge-overlooked-damaged-files.md)
- [record-1: an entity within its limit stopped every worker for good](bug-record-1-entity-larger-than-a-file.md)
- [After any deploy, a call aborted, or a read that writes succeeded](bug-record-2-3-a-rehash-showed.md)
- [An inner object of a `Deletable` could not be stored](bug-redeploy-1-inner-object-of-a-deletable.md)
- [A new field missed the changes inside its `List.of`](bug-redeploy-2-changes-inside-a-list.md)
- [The first assignment of a `try` was skipped](bug-redeploy-3-first-assignment-of-a-try.md)
- [A deploy that removed a wait could not be repeated](bug-redeploy-4-repeated-drop-wait.md)
- [An entity with an inner object could not become `Deletable`](bug-redeploy-6-inner-objects-and-deletable.md)
- [A Kotlin variable that could not be null was refused](bug-redeploy-7-smart-casts.md)
- [A waiting Kotlin run took the other branch](bug-redeploy-8-half-folded-flag.md)
- [The first deploy after an upgrade was refused](bug-redeploy-9-first-deploy-refused.md)
- [An answer in Latin-1 committed with U+FFFD](bug-reports-1-charset-of-an-answer.md)
- [A placeholder inside a header was sent as it stood](bug-reports-2-placeholder-in-a-header.md)
- [A second flag for one class dropped the first](bug-reports-7-repeated-flag.md)
- [Refusals that missed their cause, and a request that was dropped](bug-reports-8-refusals-of-job-files.md)
- [A restore failed if a backup deleted a file under it](bug-restore-under-a-backup.md)
- [A restored log is taken for broken if its first leader dies early](bug-restored-log-is-taken-for-broken.md)
- [restores-1: a job called an entity twice if its key was shared](bug-restores-1-job-called-a-shared-key-twice.md)
- [restores-2: `baton each` refused every worker of 0.3.0](bug-restores-2-each-refused-older-workers.md)
- [restores-3: a collection in another order passed for a retry](bug-restores-3-another-order-passes-for-a-retry.md)
- [restores-4: `baton dev` founded an empty cluster around a restore](bug-restores-4-empty-cluster-around-a-restore.md)
- [restores-5: the Java client tried a constructor in every order, for every object](bug-restores-5-constructor-tried-in-every-order.md)
- [More constructors, and setters, changed a value twice](bug-restores-6-more-constructors-ran-twice.md)
- [An assignment inside a block lost its place as an initialiser](bug-reviews-1-2-initialisers-inside-blocks.md)
- [Edits to a run were refused for types that its variables never had](bug-reviews-3-4-run-variables-inferred-wrongly.md)
- [A companion's constant counted as part of a hash code](bug-reviews-5-companion-changes-a-hash-code.md)
- [A value record moved the other parts of a constant](bug-reviews-6-value-record-moves-places.md)
- [Copies of a record were taken for other objects](bug-reviews-7-copies-of-records.md)
- [A stored object changed as its property moved to the superclass](bug-reviews-8-property-moves-to-a-superclass.md)
- [After two log nodes moved, the log never served](bug-runbook-1-two-moved-log-nodes.md)
- [The upgrade's deploy did nothing, and succeeded](bug-runbook-2-upgrade-deployed-nothing.md)
- [Edits of numbers, elements and effects misled waiting runs](bug-runs-kotlin-numbers-and-elements.md)
- [scheduler-2: under a second of work took 9 to 18 s to replay](bug-scheduler-2-a-slow-replay-of-large-entities.md)
- [Kotlin's variables changed their types unnoticed](bug-second-1-2-reviews-9-10-kotlin-variables.md)
- [A new field was null, or got the lambda of another constructor](bug-second-3-initialisers-were-misread.md)
- [A new field's value was misread around a handler](bug-second-4-assignments-around-handlers.md)
- [A record that 0.3.0 never made moved the parts of a constant](bug-second-6-unused-record-of-0-3-0.md)
- [A stall of shared storage cost most of the workers](bug-stalls-1-4-shared-storage-cost-most-workers.md)
- [The time stayed behind clocks that were right](bug-stalls-2-3-the-time-stayed-behind.md)
- [state-1: the replay of a large worker's request killed the small ones](bug-state-1-replay-of-a-large-workers-request.md)
- [A joiner's stalled disk blocked joins and leaves](bug-state-2-stalled-disk-blocks-joins-and-leaves.md)
- [One stalled disk stopped the next generation](bug-state-3-stalled-disk-stops-the-next-generation.md)
- [state-4: the input since the last snapshot filled every heap](bug-state-4-the-tail-fills-every-heap.md)
- [Two workers with one name kept a cluster from starting](bug-state-5-twin-keeps-a-cluster-from-starting.md)
- [state-6: a large worker's request overwhelmed its small owners](bug-state-6-large-request-on-small-owners.md)
- [stress-1: large calls piled up at a hot object's host](bug-stress-1-calls-pile-up-at-a-host.md)
- [stress-2: the cluster does not recover from too many long calls](bug-stress-2-backlog-of-long-calls.md)
- [A job with long replies could not resume](bug-stress-3-job-with-long-replies-could-not-resume.md)
- [stress-4: many readers of one large result killed their worker](bug-stress-4-many-readers-of-one-large-result.md)
- [One call filled a heap](bug-stress-5-one-call-filled-a-heap.md)
- [A loop of caseless comparisons ran for minutes](bug-stress-6-caseless-comparisons-ran-for-minutes.md)
- [stress-7: many calls on entities of megabytes filled the heaps](bug-stress-7-entities-of-megabytes.md)
- [stress-8: long reads are lost while their clients resend them](bug-stress-8-resent-long-reads.md)
- [Workers of 0.3.0 refused a restored topic](bug-sweeps-1-restored-topic-refused-0-3-0.md)
- [The `Retry-After` of a 202 was ignored](bug-sweeps-2-retry-after-of-a-202-was-ignored.md)
- [An `Error` behind a view ended the feed](bug-sweeps-5-error-ended-the-feed.md)
- [A log of 0.3.0 with many adders did not replay](bug-sweeps-6-log-with-adders-did-not-replay.md)
- [The feed gave a 410 for a mark that it kept](bug-sweeps-7-feed-gave-410-for-a-kept-mark.md)
- [The deploys of `baton dev` had one position](bug-tabs-1-devs-deploys-had-one-position.md)
- [A read ended the console's doubt](bug-tabs-2-a-read-ended-the-consoles-doubt.md)
- [Reports of an earlier generation passed for complete](bug-tabs-4-reports-of-an-earlier-generation.md)
- [A new field stayed zero, and a null passed the review](bug-third-2-two-gaps-in-the-review.md)
- [Only a worker can check how it makes an argument](bug-third-3-the-worker-checks-arguments.md)
- [A smart cast was refused, and a tested null passed](bug-third-5-nulls-and-smart-casts.md)
- [An initialiser that could not be read was taken for none](bug-third-6-7-unread-initialisers.md)
- [A log node believed whoever held a peer's third port](bug-third-port-believed-strangers.md)
- [tools-1: a backup printed a position that it did not hold](bug-tools-1-backup-printed-an-open-position.md)
- [A purge began its new files too early](bug-tools-3-purge-began-its-files-too-early.md)
- [Undoing one deploy undid two](bug-tools-7-two-deploys-had-one-position.md)
- [trains-1: chases filled a small heap](bug-trains-1-chases-filled-a-small-heap.md)
- [upgrade-1: after `baton raise-version`, a kill stopped a cluster that still ran code of 0.3.0](bug-upgrade-1-old-code-stops-after-a-raise.md)
- [An inherited workflow compiled, and aborted at every call](bug-user-1-inherited-workflow-always-aborts.md)
- [Unedited sources, and an edit of an inner class, were refused](bug-user-10-11-enclosing-objects.md)
- [A `final` local changed its value in a waiting run](bug-user-2-a-folded-constant-changed.md)
- [The worker, OpenAPI, the TypeScript client and the commands disagreed on forms](bug-user-6-forms-of-maps-and-zeros.md)
- [A run could not be kept for ever, or add an answer to a `Long`](bug-user-7-8-ordinary-runs-failed.md)
- [Retries with a set beside a list were judged wrongly](bug-wire-1-retries-with-sets-and-lists.md)
- [The Java client checked another maker than a worker calls](bug-wire-2-the-client-chose-another-maker.md)
- [A result with a lock or a formatter was unreadable](bug-wire-4-result-with-a-lock.md)
- [A worker under sudo never joined](bug-wire-6-worker-under-sudo.md)
- [A log node at an IPv6 literal did not start](bug-wire-7-log-node-at-an-ipv6-literal.md)
- [An upgrade step for `baton each` did not work](bug-vintage-1-one-job-for-several-subclasses.md)
- [One new entry made a whole map unreadable](bug-shops-9-more-unreadable-results.md)
- [An answer was refused for letters that it does not keep](bug-shops-8-illegible-letters-that-nobody-reads.md)
- [An exception with its own `getMessage` was no longer caught](bug-shops-5-exception-with-its-own-message.md)
- [The Java client changed or refused results that 0.3.0 read](bug-shops-1-results-of-0-3-0-changed.md)
- [A large call never got over a slow link to the log](bug-recheck-3-large-call-on-a-slow-link.md)
- [A `cluster up` that was refused had already stopped every worker](bug-recheck-2-refused-cluster-up-stopped-the-workers.md)
- [A second cut during a purge hid the first](bug-recheck-1-second-cut-hid-the-first.md)
- [An empty new field passed for a lost key](bug-placement-4-new-fields-passed-for-lost-keys.md)
- [One failed read skipped the comparison of last records](bug-log-one-failed-read-skipped-the-comparison.md)
- [Workers called a sound batch corrupt](bug-log-a-sound-batch-was-called-corrupt.md)
- [A worker that was told to stop stayed for a joiner that had gone](bug-leave-waited-for-a-joiner-that-had-gone.md)
- [Kotlin's accessors had no declared types](bug-forms-8-kotlin-accessors.md)
- [The feed showed the insides of some collections](bug-forms-7-the-feed-showed-the-insides-of-collections.md)
- [A generic effect's body did not say which record it held](bug-forms-6-generic-effects.md)
- [More unchanged arguments were refused](bug-forms-4-unset-fields-were-refused.md)
- [The Java client refused unchanged records, and reordered others](bug-forms-1-records-in-the-java-client.md)
- [A linked set or map arrived in another order](bug-exact-3-linked-sets-were-reordered.md)
- [Three more ordinary edits were refused](bug-edited-3-ordinary-edits.md)
- [A waiting Kotlin run took the branch of a new run's value](bug-edited-2-folded-tests.md)
- [A new field stayed empty if a method filled it through another](bug-edited-1-value-through-a-setter.md)
- [Setters run out of order, and some constants are copied](bug-carts-1-2-setters-and-constants.md)

## Bugs

A page for each bug of 0.2.0: how it showed, its cause, the fix and the test. An ID such as `log-1` names the reproduction that first showed it. Reproductions of one bug share a page.
Two pages list every change of [0.2.1](changes-in-0.2.1.md) and of [0.3.0](changes-in-0.3.0.md). The bugs that are still open are in [the known issues](../docs/known-issues.md).

- [The log served without records that were only behind damage](bug-log-1-records-behind-damage.md)
- [An empty, old or damaged replica led, and the good ones were cut to match](bug-log-1-short-replica-leads.md)
- [The successor of a killed controller halted](bug-log-3-successor-halts.md)
- [log-4, log-20, log-21 and promises-2: a deposed broker's end was taken for the present](bug-log-4-deposed-leader.md)
- [A leader that its followers could not call kept its streams](bug-log-4-leader-that-nobody-can-call.md)
- [log-5: one bit in an index made a worker skip records](bug-log-5-gap-in-a-read.md)
- [Damage that no checksum shows](bug-log-6-damage-without-a-checksum.md)
- [One disk that disagreed about the log stopped the other two](bug-log-9-a-disk-that-disagrees.md)
- [A starting log node trusted answers that were out of date, and could vote twice](bug-log-10-answers-of-different-rounds.md)
- [log-11 and log-12: a worker erased the last copy, or mixed two histories](bug-log-11-12-workers-are-witnesses.md)
- [A log node that restarted while another was down waited for it](bug-log-13-restart-while-another-is-down.md)
- [log-14: with one log node down, a slow disk answered nothing](bug-log-14-slow-disk.md)
- [log-19: `baton dev` took a damaged last record for a torn one](bug-log-19-damaged-last-record.md)
- [scheduler-1, scheduler-1b: a collection is changed while a transaction waits inside it](bug-scheduler-1-collection-changed-under-a-fiber.md)
- [scheduler-3: after a deploy, a replay writes what the first run only read](bug-scheduler-3-replay-rewrites-old-layouts.md)
- [scheduler-4: an abort's trace makes `baton dev` refuse its own log](bug-scheduler-4-trace-of-a-split-run.md)
- [scheduler-5, hostile-5: a request over many entities got a 503 for ever](bug-scheduler-5-wide-request-is-never-answered.md)
- [scheduler-6, scheduler-7: a queue of long requests holds the clock, or a hot object](bug-scheduler-6-long-turns-of-reservations.md)
- [scheduler-8: a long wake that looks up keys made from its ID never commits](bug-scheduler-8-long-wake-and-its-id.md)
- [values-1, values-3, values-3b, values-3c, values-5: a guess was taken for a fact](bug-values-1-may-be-in-state.md)
- [values-2: a stored `subList` changed its class](bug-values-2-stored-sublist.md)
- [values-4: storing over 256 values froze others](bug-values-4-pins-between-stored-copies.md)
- [values-6: a read could not loop over a synchronized map](bug-values-6-read-fills-a-cache.md)
- [values-7: a read marked an entry of a static map](bug-values-7-entry-of-a-constant.md)
- [compiler-1, compiler-3, compiler-7, compiler-8: identity hashes reached replies](bug-compiler-1-identity-hashes-in-replies.md)
- [compiler-2: a cached view froze an entity's own map](bug-compiler-2-cache-freezes-state.md)
- [compiler-4, compiler-6: an argument could skip its constructor](bug-compiler-4-arguments-skip-constructors.md)
- [compiler-5: a lambda in a static `Collector` could use mutable statics](bug-compiler-5-kept-lambdas.md)
- [compiler-9, hostile-3: state that could not be encoded was committed](bug-compiler-9-state-that-cannot-be-encoded.md)
- [compiler-10, hostile-4: a stored value read back as another, or not at all](bug-compiler-10-state-that-cannot-be-decoded.md)
- [compiler-11: a cache that was filled through a copy forgot its first value](bug-compiler-11-cache-forgets-first-value.md)
- [recovery-1, scheduler-2, hostile-1: a replay filled the heap of one worker after another](bug-recovery-1-replay-fills-the-heap.md)
- [recovery-2, scheduler-9: a long replay lost its connections, and got its hosts dismissed](bug-recovery-2-long-replay-is-silent.md)
- [recovery-3: a restore never ended on a slow link](bug-recovery-3-restore-on-a-slow-link.md)
- [recovery-4, recovery-7: the cluster waited for a restore that it did not need](bug-recovery-4-paced-restore.md)
- [recovery-5: abandoned calls crowd out all answers](bug-recovery-5-abandoned-calls.md)
- [recovery-6: a base overran a slow log, and ended one generation after another](bug-recovery-6-base-overruns-a-slow-log.md)
- [recovery-8: a store that had lost its bounds took an old file for a new one](bug-recovery-8-store-reuses-a-stray-file.md)
- [recovery-9: workers of 256 MB ran out of memory with no fault](bug-recovery-9-small-workers-run-out-of-memory.md)
- [data-1, data-5, data-17, data-20: the review of a deploy followed declared types](bug-data-1-review-follows-types.md)
- [data-2, data-3, data-4, record-2: a stored name came to mean something else](bug-data-2-names-change-meaning.md)
- [data-6 and hostile-7: a dead receiver stalled every call](bug-data-6-dead-receiver-stalls-calls.md)
- [data-7: a backup mixed two histories](bug-data-7-backup-of-two-histories.md)
- [data-8 and promises-3: an export left out acknowledged writes, and succeeded](bug-data-8-old-export.md)
- [data-10, data-11: a queued call outlived the code that had read it](bug-data-10-queued-calls.md)
- [data-13: one wrong clock moved the cluster's time](bug-data-13-one-wrong-clock.md)
- [data-14: commands succeeded although their output was lost](bug-data-14-lost-output.md)
- [data-15: a retry lost its first reply once its workflow was read-only](bug-data-15-retry-becomes-a-read.md)
- [data-16: a purge kept the values of dropped fields](bug-data-16-purge-keeps-dropped-fields.md)
- [data-18: a deploy left out the code of pending effects](bug-data-18-code-of-stored-objects.md)
- [operations-1, hostile-11, hostile-12: a cluster forgot its log, topic and tokens](bug-operations-1-cluster-forgets-its-settings.md)
- [operations-2, operations-6: a folder reached another cluster](bug-operations-2-folder-reaches-another-cluster.md)
- [operations-3: a batch ran, and was told that it never had](bug-operations-3-batch-runs-and-gets-a-413.md)
- [operations-4: a start deleted files that were not Baton's](bug-operations-4-deletes-the-users-files.md)
- [operations-5, operations-7, operations-9: text depended on the shell or the JVM](bug-operations-5-commands-change-text.md)
- [operations-8: the feed went on across a restore](bug-operations-8-feed-across-a-restore.md)
- [operations-10, data-12, data-19: the Java client changed values, and hid a commit](bug-operations-10-client-changes-values.md)
- [operations-11: a fast first clock expired every new call](bug-operations-11-fast-first-clock.md)
- [operations-12, data-9: an export lost the class of a value, and the contents of a subclass](bug-operations-12-export-loses-classes.md)
- [operations-13: `dev` kept code under the fingerprint of other sources](bug-operations-13-code-under-other-sources.md)
- [operations-14: the testkits used the machine's locale and zone](bug-operations-14-testkit-follows-the-machine.md)
- [hostile-2: changing the case of a text took quadratic time, for free](bug-hostile-2-prices-of-text.md)
- [hostile-2, hostile-5: the quarantine never learns of a request that sticks, or of a read that fills a heap](bug-hostile-2-stuck-requests-are-not-blamed.md)
- [hostile-6: timers under colliding keys killed workers](bug-hostile-6-colliding-timers.md)
- [hostile-8: writing the digits of a result was free](bug-hostile-8-digits-of-a-result-are-free.md)
- [hostile-9: a request searched two large entities a thousand times, and its replay stopped everybody](bug-hostile-9-repeated-searches.md)
- [hostile-10: calls into the JDK allocated gigabytes before they were charged](bug-hostile-10-jdk-calls-allocate-for-free.md)
- [hostile-13: the message of an abort had no limit](bug-hostile-13-abort-message-has-no-limit.md)
- [hostile-14: readers of the feed filled the heap](bug-hostile-14-feed-readers-fill-the-heap.md)
- [hostile-15: silent strangers used up a worker's files](bug-hostile-15-silent-strangers.md)
- [A stranger spoke for a log node that was down](bug-hostile-16-a-stranger-speaks-for-a-log-node.md)
- [hostile-17: an orderly leave refused heavy requests](bug-hostile-17-leave-refuses-large-requests.md)
- [hostile-18: two kills put an honest request in quarantine for a minute](bug-hostile-18-innocent-request-in-quarantine.md)
- [record-1: a comment hid part of a regular expression from its estimate](bug-record-1-regex-with-a-comment.md)
- [record-3: locks gave other answers than the JDK's](bug-record-3-locks.md)
- [record-4: the judge let a 410 excuse a lost reply](bug-record-4-expiry-excuses-a-lost-reply.md)
- [K47: a leader's `allocatedBytes` was checked against its own heap only](bug-K47-leaders-limit-exceeds-a-heap.md)
- [K50, K52, K48: two silences on large clusters, and keys with one hash](bug-K50-K52-K48-silences-and-one-hash.md)
- [K51: batches shrank although their time did not depend on their size](bug-K51-batches-shrink-for-nothing.md)
- [Cached entities filled the heap, with no fault and one client](bug-cache-fills-the-heap.md)
- [A cache that was slightly too small kept almost nothing](bug-cache-thrashes.md)
- [A claim gave up while Kafka was still failing over](bug-claim-gives-up-too-soon.md)
- [A log node stayed out of sync after its clock had jumped](bug-controller-clock-jump.md)
- [No deploy could pass over an anonymous collection that 0.2.0 had stored](bug-deploy-anonymous-collections.md)
- [A deploy could change the order of a stored sorted collection through a callback](bug-deploy-indirect-orders.md)
- [A deploy with a long review could never pass](bug-deploy-long-reviews.md)
- [A rename changed the type of pending effects](bug-deploy-renamed-effect.md)
- [K43: a full log node ended with a `ClassCastException`](bug-full-log-disk.md)
- [Small collections took several times the heap that the cache counted](bug-heap-estimate-of-collections.md)
- [Partly open: a post of calls with thousands of long keys slows everybody](bug-hostile-large-rehearsals.md)
- [A request that stored one value in many entities filled the heap](bug-hostile-one-value-in-many-entities.md)
- [`==` was true of a string and a new one that equals it](bug-identity-of-strings.md)
- [Two reversals of one comparator were not equal](bug-java-reversed-comparators.md)
- [K42: the log nodes' disks filled](bug-k42-log-disks-fill.md)
- [Open: a post of calls that each allocate much can cost a failover](bug-large-allocations-pause-a-worker.md)
- [Opening a store took one large record on each core](bug-large-records-at-a-start.md)
- [The last log node took five minutes to stop](bug-last-log-node-does-not-stop.md)
- [A consumer group stopped every log node](bug-log-compaction-looks-like-damage.md)
- [An even number of log nodes could wait for ever after a blackout](bug-log-even-number-of-nodes.md)
- [A later log folder beside copies that were put back and have run](bug-log-later-folder-beside-old-copies.md)
- [A blackout can drop a record that was read but never acknowledged](bug-log-read-but-never-acknowledged.md)
- [The last voter could lead an epoch that had had a leader](bug-log-sole-voter-leads-an-epoch-again.md)
- [A new client was evicted to make room for older, silent connections](bug-newcomer-evicted-for-older-connections.md)
- [P11, P13: long waits on a cold cluster under heavy conflict](bug-overload-long-waits.md)
- [A backup with many batches after its last snapshot could not be restored](bug-restore-of-many-batches.md)
- [The simulator audited the disks while a standby was still being built](bug-standby-is-late-for-the-audit.md)
- [A store kept what an unfinished restore had written, through every purge](bug-store-keeps-an-unfinished-restore.md)
- [A stored `subList` threw in `Testkit.plain` after an abort](bug-testkit-sublist-after-an-abort.md)
- [`Testkit.plain` kept what the application's code did during an undo](bug-testkit-undo-runs-application-code.md)
- [Workers went on appending after the topic's settings had become unsafe](bug-topic-settings-change.md)
- [The way back from an upgrade ended in a log that 0.2.0 could not read](bug-upgrade-way-back.md)
- [Smaller bugs in values, with no ID](bug-values-smaller-things.md)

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
