# `==` on strings is refused

**To repeat it:** `mvn -pl tools/compiler -am test -Dtest=StringIdentityTest`.

## The problem

A string has no field for a mark, and a hop or a snapshot copies it. So equal strings counted as one, except where [an analysis](bugs/identity-of-strings.md) saw that the method had just made one. A new string that had been passed on still gave the wrong answer.

## Options

| option | result |
| --- | --- |
| A stored identity for every string | Not built. It costs every string, and those that are stored have none. |
| Abort on equal strings everywhere | It refuses `a == b \|\| a.equals(b)`, which most libraries have, and `compareAndSet("idle", "busy")`. |
| Exempt a test if a call of `equals` comes after it | Not kept. It exempts `if (a == b) return "same"; if (a.equals(b)) return "equal";`. |
| **Exempt a test only if its answer makes no difference** | **Chosen.** One of the 270 programs of the construct suite was refused, the one that tested this. 55 of 58 library cases pass, and the other three are refused for other reasons. |

## The rule

In the user's code, `==` between two strings is error B023. Where the types hide it, equal strings abort. `EqualStrings` runs both branches of the test on symbols, with both sides one string, and exempts the test if they end in the same state.
Libraries and `compareAndSet` compare by value, as the contract allows. So does a `with...` method that returns `this`, since Lombok writes those.

## Wrong guesses

- **`a == b` on two strings is never a test for null.** It is after `if (a == null || b == null)`. A test that two strings cannot reach is no error.
- **A compile error can always be fixed.** A stored lambda may not be edited, and the first deploy over an outdated jar must be of the same class files. A kept jar of 0.2.0 had such a lambda, and could not have been replaced.
  So a lambda or anonymous class that may be stored gets a warning and the abort, and so does all code in that first deploy.

Without the old analysis, `new Integer(1) == new Integer(1)` is true. The contract leaves `==` on boxes open.
