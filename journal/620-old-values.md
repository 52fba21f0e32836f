# 620. Values from before a migration

```sh
mvn -pl tools/compiler -am test -Dtest='OldMeaningsTest,MigrationHistoryTest,RunDeploysTest' -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

A migration from dollars to cents converts the fields, and nothing else. [Page 461](461-two-forms-of-migration.md) refused it if kept code could reach one of those fields. An independent test got past that in three ways, and each charged 25 cents for $25: leave `run()` unedited, reach the field from an `onAnswer`, or delete a move one deploy later.

## Options

| option | verdict |
| --- | --- |
| Follow more edges in the search | It would have mended `onAnswer`, and left timers, stored lambdas, and a value that is put in a field for other code to pick up. |
| Refuse every migration while any run waits | Complete, but a service with runs would need the flag for each migration, and would soon pass it unread. |
| Judge only waits with variables | Two of the three finds have none. The old unit is in a literal of the kept code. |
| **Judge what holds values, wherever they may go** | Chosen. A wait or an effect holds them by the types of its fields. Kept code holds them if its own instructions exchange one with a newer method or field, or use a field of the migration. |

Entities, enum constants and booleans have no unit, so a run that only signals and calls `account.renew()` goes through. So does a migration that reads no stored value, or only passes values on.

## What is handed on

A wait or an effect is judged by the deploy that brings the migration, in the search that goes on to the switch. Afterwards none can be older, so they need no history, and stored state needs no stamp.

Kept code does need one, since deleting a move makes more of it reachable. Each kept version has the migrations since its time for which no deploy had the flag, and every name that a parameter of its callees has had. The jar also has a digest of each migration that was ever deployed.

A version that 0.4.0 kept starts with an empty history. Its class files would show which migrations came later, but not which of them had the flag, and its runs must go on.

## Wrong guesses

- Only the fields of the migration mattered to kept code. But `owed = 25; settle();` hands a literal on through a field that nobody had reason to migrate, and the old search had refused that.
- Any other digest under an old number could be refused. But a record's old migration must be edited when a later one adds a component, or it does not compile. So one that stays in place under its heading may change in a deploy that changes a field which it uses, and a constructor also beside a later migration. Any change to the class's fields was too wide an excuse, since it let a new body in beside a new field. So was a change to a used field, since a new unit is just when one is widened. The two bodies must also take the same steps, apart from widths, names and a constructor's further constants.
- An effect without `onAnswer` holds old values too. But no code sees them again, since its body is fixed when it is sent.

## Left open

- What a stored lambda has captured is treated like the fields of any class without a migration.
- The result of a run that has ended is not judged.
- The cost of reading the kinds in each entity was not timed. It is one more decoding in a search that the migration's trial makes anyway.
