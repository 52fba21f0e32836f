# 320. Records that were stored as copies

```sh
mvn -pl tools/compiler -am test -Dtest='RecordIdentityTest,RecordConstantsTest,EncodingBetweenRequestsTest'
```

## The problem

`FindValueRecords` decides for each version which records need no identity. That chose how they were stored, and how the parts of constants were numbered, and no review compared it.
One `==` on two `Object`s, even in a library, changes the answer for every record. Five scripts showed wrong answers, a replay that differed, and false refusals.

## The options

Only the last was built. None was timed.

| option | why not |
| --- | --- |
| give every record an identity | What 0.3.0 stored has none, so that case needs an answer anyway. And each record that passes between entities, as in a checkout, would be copied and frozen |
| keep the sharing among value records in storage | A local call passes the object and a remote one a copy, so stored state would depend on placement |
| refuse a deploy that gives a stored record an identity | It refuses an edited method or a new library, though nearly every comparison has a sure answer |
| refuse it only if two stored records are alike | Real data nearly always has two |
| **remember the loss, and abort only what cannot be decided** | chosen |

## The choice

- **Comparisons** abort only for two old objects that are alike, or an old one and a constant. `a == b || a.equals(b)` would have aborted on exactly those,
  so the analysis that finds such shortcuts for strings now finds them for any class, in libraries too.
- **Changes** cannot be checked as they happen, since an object does not know its twins. So the review searches each entity when the class first becomes changeable.
  It does not compare entities with each other: equal lines in two carts would then refuse almost every such deploy. That leaves one case open, which [the bug's page](bugs/language-2-user-4-records-lose-their-identity.md) names.
- **Constants.** Writing every record constant by name would make `plan == Plan.FREE` true instead of an abort. But it would refuse each edit of a price that an order has stored, which works today and is far more common.
  So a constant is written by name only once its class has had an identity, and from then on always.

## Wrong guesses

- The first standing test passed without the fix of the mark. Its record had a component of type `Object`, so it could contain itself, and was no value record.
- `language-3` and `language-1` had looked like a missed abort and a lockout. The standing test showed that replies and charges also differed with the moment of encoding, as a replay would see.
