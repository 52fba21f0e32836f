# The Java client checked another maker than a worker calls

**Found by** an independent test of the clients' fixes, `wire-2` and `wire-3`.

**How it showed.** `Call.of` refused a `Price` with a public `of(long euros)`, and a builder with `tags(Object)` beside `tags(List)`. 0.3.0 sent both.
As on 0.3.0, a builder added its fee twice if the class had a public empty constructor, and a setter counted a version twice.

**Cause.** [The client's copy of the compiler's rules](apps-2-builders-and-parts-with-no-form.md) differed from them, and checked each field before the later setters had run.

**Fix.** A factory whose parameter is named after no field no longer hides the constructors. A builder's method that takes `Object` comes last.
A builder is checked if it takes more private fields without setters than the other makers have parameters. Fields are compared after the last setter.

**What is left.** A builder is not checked beside a public factory if a package's constructor takes all fields.

**Test.** `MakersTest`.

**Cost.** The arguments that arrived changed are now refused.
