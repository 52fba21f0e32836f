# Saying that a deploy cannot be undone

    mvn -pl tools/compiler -am test -Dtest='ReversibilityTest,MigrationRecipeTest'

## The problem

Adding `implements Sender`, or storing a new enum constant once, bars the way back for good. Neither the dry run nor the deploy said so.
The migration recipe emptied the old field, so going back lost both values, and its getter wrote, so it aborted as a `readOnly` workflow.
`baton dev` consented to every loss, so one start on another branch erased a field.

## The options

| | |
| --- | --- |
| A sentence for each known change | It would copy the review's rules, and miss the next one. |
| Review the opposite deploy | It has no rules of its own. It costs two more comparisons of classes that are loaded already, and reads no state. |
| Refuse without a flag | Adding a field would need it, so everybody would always give it. |

`Reversibility` reviews the opposite deploy twice: with the kinds that are stored, and with all that the new code could store. The first
gives what is certain, and the second what holds once something has been stored. Without a filter, the second would warn of each edited lambda
and each new result class, so it counts only the classes that fit a field which an entity can reach. A class that gets into the state past its declared types,
such as the comparator of a `TreeMap`, is missed until it has been stored. The time that this adds to a review was not measured.

The recipe now writes both fields and converts in reads without storing. `baton dev` has the review and the flags of `baton deploy`. They count
only for its start, since a `--drop` that stayed in force would erase the field again after it had come back.
