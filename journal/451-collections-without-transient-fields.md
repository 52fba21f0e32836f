# Libraries' collections without their transient fields

    mvn -pl sdk/testkit -am test -Dtest='TransientFieldsTest,Exported*Test'

**Problem.** [We had chosen](117-transient-fields-and-exposure.md) to show the transient fields of a dependency's class that serialises itself, since Guava keeps its contents in them. A library's login with a
`writeObject` and a transient password is such a class too, and exports showed the password.

| option | result |
| --- | --- |
| Leave the fields out, and nothing else | Guava's collections become empty objects. |
| Read such a class as a `Map` or a `Collection` | Multimaps, tables and sets of ranges are neither, and still lose their contents. |
| Also through `asMap()`, `rowMap()` and three more views | Chosen. Whatever else leaves out such a field has `"$partial": true`. |
| Read every dependency's collection so | Not tried. A page of results that is also a list would lose its total, and it has no secret to hide. |

The library's code now runs while an entity is shown, on a private copy and under the meter. It goes by the jar's compiler, so workers of two releases give the same lines, and the deploy that changes them [sends them again](450-the-feed-follows-deploys.md).

**What failed.** The compiler prunes twice, and the first pass drops `writeObject`, so the second dropped the view too. Guava hid that, since its `equals` calls `asMap()`.
And a multimap's groups are collections that do not serialise themselves, so they first came out with their fields.
