# Indexes with no static, shared answers and upper-case IDs

    mvn -pl sdk/testkit -am test -Dtest='IndexDeploysTest,RunsTest'

## An index that no static holds

A deploy from `Index.<Integer>named("counts")` to `Index.<Long>named("counts")` was accepted, and reads then aborted, since Java erases that type ([page 158](158-attempts-on-indexes-and-each.md#what-is-left)).

| option | result |
| --- | --- |
| Demand a static for each index | It refuses ordinary code, such as an index for each shop. |
| Search the stored entries | That shows what an index holds, but not what the new code expects. |
| Read the type from the method that names the index | We chose it, and built no other. It costs nothing at run time. |

The type shows in a variable, a field, a parameter or a result that gets the index or a page of it, in a cast or a lambda that gets a value, and in what is put.
The test has ten such forms, and each change of type is refused. Groups of one index may have different types, so a stored type must fit one of those that the new code reads, unless it reads no new one.

An index whose whole name is passed in has no name to compare, and stays unreviewed. So do the type arguments of a generic record, unless a static declares them.
Our first test also showed that a version which only reads such an index of records is refused, since it never makes one. That was so before, and its message names the remedy.

## An answer that another entity stores

What two entities hold is frozen, so such an `Answer` could never be filled, and its effect stayed pending ([page 157](157-attempts-on-runs.md#what-stays-refused)).
To work as in plain Java, each `isReady()` would have to call the run, which may have been deleted by then. Leaving the other entity's copy empty would be a wrong answer.

So the request that would freeze an answer before it is ready now aborts, and says why. The test is where a commit pins objects, so it covers lists and lambdas too, and allows an answer that is only passed.

## A UUIDv7 in upper case

Such a request ID never expires. By the code, that only keeps its reply: IDs are compared exactly, and one function, `DatedIds.millisOf`, decides both what is refused and what is dropped.
So it takes effect once, like any undated ID, and `datedIdsOnly` refuses it with a message that names the case.

We left it so. Release 0.2 promises that these replies are kept, and dating them would drop stored ones. Its logs may also hold such a call that ran behind the horizon, which the new rule would have refused.
