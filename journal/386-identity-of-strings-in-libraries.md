# `==` on equal strings in libraries stays true

    mvn -pl tools/compiler -am test -Dtest='StringIdentityTest,ClonedCachesTest'

## The problem

[Page 107](107-strings-have-no-identity.md) refuses `==` on strings in the user's code. In a library, in `compareAndSet` and in a wither it is true of equal strings that Java tells apart.

## No rule is exact on what is stored

One request stores the literal `"idle"`, and another stores `new String("idle")`. Java's `compareAndSet("idle", "busy")` then succeeds after the first and fails after the second.
The stored bytes are equal, which the known issue's test asserts, and the log is trimmed. So any rule gives both the same outcome: one wrong answer, or an abort for both.

New data could be exact only with a name for every string, in every stored form and message, and a weak table to hold it, since a string has no field. That was not built.

## The attempt: abort instead

We built page 107's rule for all code: a test aborts on equal strings unless its answer makes no difference. Then `baton differ` ran 16 small programs that give two equal strings to Guava, Commons Lang and Collections, Vavr, Lombok and `AtomicReference`.

| | agree with Java | wrong | abort or do not compile |
| --- | --- | --- | --- |
| as it is | 13 | 3 | 0 |
| with the rule | 9 | 0 | 7 |

The three wrong ones ask for identity on purpose, or are bugs in plain Java: `Equivalence.identity()`, `withText(copy) == this`, and a `compareAndSet` that expects a copy.
The four that broke are ordinary: `EqualsBuilder`, `Equivalence.equals()`, `compareAndSet("idle", "busy")` and any Lombok `@With` of a string. Guava's two equivalences share one `==`, so no rule for a place in the code separates them.
The rule was not kept.

Boxes are value-based classes, whose identity Java does not promise, and the contract says the same.

## The clone that 0.2 stored

We checked [page 162](162-attempts-on-clones.md#what-02-stored)'s argument, which has the same form, and it holds. Its test runs a jar of 0.2.1 and asserts that the entity's bytes are equal.
Besides those a snapshot has the stored kinds, which are the same class, and the request's record, which has a fingerprint and a reply and need not differ, since the choice can rest on state that is gone.
