# 175: Effects' own keys, and answers that say too much

```sh
mvn -pl tools/cli -am test -Dtest=ProvidersTest,PendingTest
```

## The problem

A timer that fired after a backup fired again in the restored cluster. Its refund had a new ID, so a provider that acted once for each ID paid twice.
And a receiver that answered `200 OK` to an `Effect<Void>`, or had added a field to its answer, got the effect again for ever.

## The key

| option | verdict |
| --- | --- |
| An ID without the time and the position, from a counter in the sender | A restored cluster may send in another order, and the same ID would then name another refund. That loses money silently |
| An annotation on a component | The key would have to be in the body, and strict providers refuse unknown fields |
| A method that the worker calls at delivery | A deploy could change the key between two tries, and users' code would run outside a transaction |
| **A method that `send` calls** | Chosen. It is ordinary compiled code, and the key is stored in front of the body. Old jars never call it, so they replay as before |

A key that a header cannot carry is hashed and not refused, since entities' keys may be any text. The CloudEvent's `id` stays the effect's ID, which `baton answer` needs.

Kestrel's charge is named by its reservation and its card's token. A count of tries was the first idea. But if the first card was declined after the backup, the second would get that card's key, and its refusal.

## The answer

A lenient decoder would have been the smaller change. But a logged answer is decoded again at each replay, and one that a deploy had made stale would then have committed.
So the worker drops unknown fields before it logs the answer, and the decoder is as strict as it was. That also keeps a provider's personal data out of the log.
`baton answer` stays strict, since there an unknown field is a typing mistake.

A decline often differs from a success only in its status, so an answer may have a member `httpStatus`. A second parameter of `onAnswer` would not have served runs.
