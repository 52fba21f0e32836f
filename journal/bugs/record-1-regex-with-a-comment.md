# record-1: a comment hid part of a regular expression from its estimate

**How it showed.** `(?x)#[`, a new line and sixty times `(|)` made a match of 2^60 steps that read no character, so nothing was charged.

**Cause.** `RegexBacktracking` is a second reader of the JDK's grammar, and did not know comments. Nor did it know `\c[`, a bracket that opens a
nested class, or a second count.

**Fix.** It now takes out quotations first, follows the flags `x` and `d` through groups, and gets the flags of `Pattern.compile`. Under `x`, a
comment, or a blank and a bracket, right after `-` or `&` in a class is `baton.Unsupported`.

**Test.** `limits/work-without-turns.java` in the corpus. `RegexBacktrackingTest` compares the reader with the JDK on random patterns.
