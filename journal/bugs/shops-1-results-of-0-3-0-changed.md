# The Java client changed or refused results that 0.3.0 read

**Found by** an independent comparison of the clients with 0.3.0, `shops-1` to `shops-4` and `shops-6`. [Two](clients-6-the-java-clients-values.md) earlier [fixes](callers-2-more-results-that-the-client-changed.md) had caused them.

| how it showed | cause | fix |
| --- | --- | --- |
| With `returning(Map.class)`, a decimal was rounded to a `Double`. | The usual class of open numbers was applied to parts that only the caller's type leaves open. | It applies only under the workflow's own type. |
| Kotlin's `override val` was refused both ways. | Every hidden field was refused. | A private field whose getter is overridden may be hidden. |
| Kotlin's `ArrayDeque` was unreadable, and so was a map with a fixed bound. | Their fields counted as lost. | Those of Kotlin's collections do not, nor does a final primitive if no constructor takes anything. |
| Two new carts were one object, so Bob paid for Ann's piano. | A result became any constant with its fields. | Not if it can change and a method may have made it anew. |

**What is left.** A reply does not say whether an object is a constant. So a constant that can change, and that a method beside it returns, is read as a copy, as in 0.3.0. A result that is like two unequal constants stays unreadable, since a copy would be neither of them to `==`.
That is the first part of `shops-6`; the others are [about records](forms-1-records-in-the-java-client.md). Nor does a reply have an overridden field's own value, which `super.id` would read.

**Tests.** In `ClientJsonTest`: `theUsualClassOfOpenNumbersDoesNotApplyToATypeThatTheCallerChose`, `aPropertyMayOverrideAnother`, `aCollectionMayHaveAFieldThatIsAlwaysTheSame` and `aResultThatCanChangeAndMayBeNewIsNoConstant`. `knownIssueAReplyDoesNotSayWhichConstantItHolds` shows what is left. Only the script covers `ArrayDeque`.

**Cost.** With `returning`, a small `Long` in an `Object` is an `Integer` again, as in 0.3.0.
