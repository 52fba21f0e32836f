# Deploys that cannot be told apart

```
mvn -pl tools/compiler -am test -Dtest=FoldedConstantsTest
sudo verification/known-issues/run.py late-deploy
```

Two known issues stay, since in each a safe and an unsafe deploy reach a worker as the same bytes.

## An unused variable, or a folded one

A run is stored with `n` at 1. These two edits give the same class file under `javac -g -parameters`, by SHA-1:

| edit | a waiting run should give | it gives |
| --- | --- | --- |
| `long n = 0; pause(); return 1L;` | 1 | 1 |
| `final long n = 0; pause(); return n + 1;` | 2 | 1 |

So the review must refuse both or accept a wrong answer. It refuses, and removing the declaration gets past that.
Baton could read `final` from the sources where it runs javac itself. That was not built, since one edit would then have one verdict in `baton dev` and another from Maven's jar.

## A late deploy, or a way back

Version 2 is posted without `replaces`, a proxy holds it, version 3 is deployed, and the proxy sends the request on.
The cluster sees exactly what it sees when an operator deploys 3 and then goes back to 2, which must work.

Only the sender can tell them apart, and `replaces` is how it does. Requiring that would break every script that posts a jar as 0.3.0 documents. `baton deploy` always sends it.

## An enclosing object that goes out of use

javac drops `this$0` when the last method stops reading it. Asking for `--drop` there [was itself a bug](bugs/user-10-11-enclosing-objects.md), since editing a method is fine.
An entity is kept all the same. For any other enclosing object the deploy says that it cannot be undone, and a later use is refused, so no code reads a null.
