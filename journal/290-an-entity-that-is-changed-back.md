# An entity that is changed back

```sh
mvn -pl verification/conformance -am test -Dtest=RewriteTest -Dbaton.seeds=2000
```

The simulator compares each snapshot with a replay of the log. `RewriteTest` once failed that comparison, although every value was right.

An entity that has not changed since a deploy keeps the bytes that the earlier version stored. Whether it has changed is judged when it is encoded.
A host runs many requests between two encodings, so it does not see a change that a later request took back. A replay may encode in between, and then stores the new form.
**So after a deploy, an entity that was changed and changed back may keep its old bytes, while a replay has new ones.** Both decode to the same entity, and a rewrite always replaces the old ones.

| option | result |
| --- | --- |
| Drop the old bytes at the first write | Not built. The journal also has entries for temporary objects, which depend on placement, so a mere read could then change the bytes |
| Let the judge compare the two forms as JSON | It was in use for an hour. That JSON is for people, and cuts long collections short, so the judge had become weaker |
| Let the judge decode the old bytes, encode them afresh, and compare bytes | We chose it. It applies only after a deploy, to bytes that the last snapshot had too, and with no rewrite in between |
