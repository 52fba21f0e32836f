# A bike hire, built from the manual

An independent test of signed-in users, providers, webhooks, histories, the copy in SQL, Kafka consumers and `--processes`, at 0b0a32269 unless it says otherwise.
The tester wrote none of those. The finds and their ranks are model-labelled. Everything ran on four shared cores at a load average of 80 to 200, so no time here is a benchmark.

**No loss and no wrong answer was found.** One find could have sent records in the clear, and is mended.

## The service

It was written before any of Baton's source was read, and compiled at the first try.

| job | what it took |
| --- | --- |
| riders sign in, buy credit and ride | four workflows with `signedIn = true`, and two flags |
| a charge through a provider's own API | an `HttpEffect` in a run, and `baton effect set` |
| a signed notice of settlement | one workflow, and `baton webhook set` |
| vouchers from Kafka | one workflow, and `baton consume` |
| revenue by kind | `baton sync`, and one query of `index_ledger` |
| why a balance is 150 cents too high | `baton history` showed the planted bug, a ride of -10 minutes, with its caller. `baton replay` repeated it, also from a saved file |

That is 90 lines of Java that are not blank, and **no line of glue.** The issuer and the provider were mocks.

## Finds

The states are as of this test. Finds 3, 4, 5 and 7 [were mended later](../bugs/shop-finds.md).

| | find | state |
| --- | --- | --- |
| 1 | `baton consume --kafka-config` did not check its file as the other commands do. So after a byte-order mark or a misspelling, Kafka skips `security.protocol=SSL`. Found by reading | mended in cc2aa193f. `HandWrittenFilesTest` failed before |
| 2 | A rightly signed webhook that began with a byte-order mark got a 401, and a mark could be added to a signed body | mended in 5daffb2b9. `WebhookRouteTest` failed before |
| 3 | A consumer that runs on through a restore does not notice, in a partition that gets no new record. Balances stayed at 10 of 20 until it had one, or a new command ran | open, and in the manual. Asking at intervals would store a reply each time |
| 4 | A field that the consumer's class lacks fails the record, though webhooks and answers ignore one | kept, since such records are listed and can be retried. In the manual |
| 5 | `baton sync` ends with an error if its first read of the log fails, as it did when a log node was killed around its start | kept, since that also reports wrong flags. In the manual |
| 6 | A backup of some hundreds of small snapshots had copied 6 MB when it was stopped after 120 s, and a history had not ended after 200 s | open, and not explained. See below |
| 7 | After a restore, a history says that `keepFeedSeconds` would have kept earlier requests, even if it was set. `--backup` is what shows them | open |

Find 6 was under load, with TLS, and with only the JVM's first compiler, all of which slow it. But `KafkaClients` keeps four idle readers, and a history or a sync reads on more threads than that.
Stack samples of both showed readers being made anew, and the log's ports had 161 closed connections in `TIME_WAIT`. Measure this on a quiet host, with a day of light traffic.

The manual also did not say these things, and now does:

- `keepFeedSeconds` is given with `--set`, which for `cluster up` comes after `--`.
- A user's request is replayed by its stored ID, and a user's run is not found by the key that the reply shows.
- A webhook that lacks a primitive field gets a 400.

## What held

**Faults under load.** Three workers and three log nodes had six users, who all used the same request IDs, and two rival consumers and a sync.
Each worker, a log node, each consumer, the sync, Kafka and PostgreSQL were killed once. The receiver was changed 160 times. Three deploys renamed a field, widened one, migrated an index's values and an entity, and dropped a field. Entities were deleted throughout, and a purge came last.

| sent | checked | wrong |
| --- | --- | --- |
| 8,568 purchases, and 8,573 other webhooks that were each delivered twice at once | each rider's final balance | 0 |
| 8,574 rides, each retried and then read, and 8,574 calls that return their caller | the first reply, and the user's own data | 0 |
| 328,171 good records and 329 that abort | final balances, and the length of the list of failures | 0 |
| 481 queries during the faults | each balance equals the sum of its ledger | 0 |
| 992 rows at the end | their number, and the balances of the 66 riders with traffic | 0 |
| a history after the purge, of 191 requests | each begins with the balance that the last left | 0 |

No file of the cluster, after the purge, or of `baton dev`, before any, held the provider's key or the webhook's secret.

**In `baton dev`:**

- Sixteen odd texts, with halves of emoji, NUL, quotes, slashes, `..`, `\N` and 1,000 characters, served as subjects, keys, path segments and webhook IDs. Each stayed itself and distinct, or was refused.
- A user got a 404 for another's IDs and runs, and for calls and watches of unmarked workflows.
- Fourteen unfit records were listed, each alone.
- After a purge, neither the folder nor a history had a deleted rider's name or claim.
- After a restore, webhooks from before the backup did not run again, later ones ran once, and the sync asked for `--replace`.
- A user's view of a renamed column stopped the sync by name, and `--replace` rebuilt a dropped table.
- Bad flags were refused with a sentence. `baton webhook set` does accept a workflow that needs a signed-in caller. Files of secrets and headers were read rightly with a byte-order mark, CRLF or blanks, and refused if empty or in UTF-16.

**`--processes 3`,** at 18d7cdc4b, with token files that had a byte-order mark and CRLF: a killed child came back, a killed command left no orphan, and a restart with two after SIGTERM lost none of 312 rides and 312 webhooks. No watch went back, and an idle user's stayed at zero.

## Not shown

- The fault run's backup and its histories from before the purge did not end in the time allowed (find 6). So a restore, a replay and a history across deploys were not checked on a cluster, only the first two in `baton dev`.
- A second fault run, at 18d7cdc4b, had the ordinary compiler and allowed those steps more time. It was stopped after its faults and before its checks, to free the machine. Find 5 is from it.
- Not tried: rotating an issuer's keys, receivers' rates, signatures other than Stripe's against a running worker, and `--debug`.

## Added

A call may leave out an `Optional` argument (b16ae76d3), and the Java client has `stateOf` and `awaitEnd` (22ef0c90a). The tester wrote both, so nobody independent has tried them.
Both were run against `baton dev` through a kill and a deploy that added such a parameter.
