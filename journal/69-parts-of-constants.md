# A deploy that edits a constant

**To repeat it:** `mvn -pl compiler -am test -Dtest=DeployTest`.

An entity that holds one `Plan` of `static final List<Plan> ALL` stores it as `ALL#1`, its place in a walk. A reader suspected that editing the list would point that at another plan.
It did: in `DeployTest`, putting a plan in the middle was accepted, and a customer of "pro" read back as "lite".

- **Match objects by their contents, and renumber.** A changed price and another plan look the same, so it would still have to refuse some edits. Not built.
- **Trust a static field that also holds the object.** `DEFAULT = ALL.get(0)` moves along with a reordering, and would vouch for it. Not built.
- **Refuse, unless every part that was ever stored has the same place and contents.** Chosen. Adding to the end still works, and so does editing what was never stored, if it keeps the places of the rest.

The first version refused an edit to a list that only repeated a singleton, because each second name of an object had a number of its own in the dictionary. A second name is now only an alias.

The price is that a stored part can never be edited. The JDK's own functions, such as `Comparator.comparing(...)`, show no contents, so two of one kind that swap places were not noticed until [record-2](bugs/data-2-names-change-meaning.md).
