# A schema in each jar

```sh
mvn -pl tools/compiler -am test -Dtest=StoredSchemaTest -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

The review loaded every jar that the cluster had run, and compared each with the new one. So each deploy, and each reload of `baton dev`, took longer than the last.

## The options

The plan was a full description of every class, field and constant, to compare in place of loaded classes. That would have meant rewriting all checks of types against descriptions.

Going through what the comparison with earlier jars could find showed that nearly all of it follows from comparing neighbours, since what fitted each version in turn fits the last. Only five things do not:

| a later version | is now caught by |
| --- | --- |
| brings back an index with another type | the types of its entries, in the schema |
| makes a field a constant, one deploy after giving it a single literal | a set of such fields |
| reads an enclosing object that older objects were stored without | the same set |
| compares a constant that changed after it was copied | a set of such constants |
| brings back a class, whose old objects still lie in dropped fields | a search, which decodes the real bytes. The dictionary shows when one is needed |

So `StoredSchema` holds three small sets, and does not grow with the number of deploys. The time of a review was not measured: the tests count the jars that it loads.

One refusal went. A dropped field could not come back with another type, although it has long been stored under another name when it does.

Jars from before 0.4.0 handed on no schema, so each review still loads those. Their number no longer grows.
