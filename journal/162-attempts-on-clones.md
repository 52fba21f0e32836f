# Attempts on the caches of clones, and two commands that succeeded wrongly

**To repeat it:** `ClonedCachesTest`, `UnknownCachesTest`, `EachCommandTest` and `LogElsewhereTest`.

## The problem

[Page 153](153-unknown-caches-of-clones.md#what-is-left) left four wrong answers, found by reading. Each got a test first, and each was real. Sixteen fresh requests through `baton differ --app` then gave six more.

| wrong answer | rule | rejected |
| --- | --- | --- |
| A renamed cache counted as empty. | Its hidden field gets the same `@Renamed`. | Refusing the deploy. |
| After that deploy, `==` between a stored value and its source's was false. | A cache's number comes from the first name in `@Renamed`. | |
| A cache counted as empty once a deploy made it an ordinary field, or its class was no longer `Cloneable`. | The review searches the state, and names the entity that holds an unknown cache. | Refusing by the code alone also refuses programs that have stored no such clone. |
| The method gave the source's result, but wrote a field, a list or an array only on the clone. | It runs in a new epoch of the journal, and any entry aborts. | A digest of the clone before and after misses a part that is replaced by an equal one. |
| It drew from the clone's `Random`, or advanced its iterator. | No journal sees those, so the read aborts while the clone reaches such an object. | |
| It filled a second cache, which Java may have left empty. | That is a write too. But a second cache that is itself unknown gives its value and stays unknown, so ordinary nested caches work. | Ignoring fills gave 1 where Java may give 5. |
| Of 6,000 clones' values, 19 had another's name, so they were stored as one and `==` was true. | Each has a whole name of 63 bits, and its source's as an alias that is stored with it. | Any other split of one name only trades wrong answers for needless aborts. |
| The results were alike, but one held the clone's own part, or another constant. `==` and `indexOf` told. | An object that existed before must be the same in both, unless a view hides it. | |

Aliases lie in a weak table. While it is not empty, each frozen object that is encoded costs a look-up. That cost was not measured.

## What 0.2 stored

0.2.1 compiled a program that stores either a changed clone of a constant or a new object with the same fields. Java's answers are 1 and 5. The stored bytes are equal, which the known issue's test asserts, and 0.2.1 itself answers 5.

- **Doubting every empty cache of 0.2** in a cloneable class aborts the new object too, which is ordinary code. So does refusing the deploy.
- **Replaying the log** would tell them apart, but logs are trimmed, and a replay must give the old bytes.

So it stays a known issue. The upgrade changes no answer there.

## `baton each` and a heading

A heading cannot be told from the key of a deleted entity, so it counted as `gone`, with exit status 0. Now the first line's call goes alone, and if it finds no entity the file is refused, at every attempt.
A file whose first key really is gone is refused too. Removing such lines took one run for each, so `--no-heading` now says that the line is a key. A heading that is also an entity's key is called.
Skipping lines that look like headings would be a guess, and failing for any `gone` would fail ordinary jobs.

## `cluster up --log`

It founded a cluster for a new folder, which is also what is left after the loss of both folder and log. Now it founds only on a log that lies in its own new folder, and any other takes `baton init`.
That ends the search for other topics of [page 154](154-attempts-on-the-log.md), and the rule about the first worker's host.
