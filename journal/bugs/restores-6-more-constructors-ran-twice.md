# More constructors, and setters, changed a value twice

**Found by** an independent test of the client's fixes, with its `probe-client`. The setters were found by reading.

**How it showed.** Through the Java client, a constructor that escapes its text gave `a&amp;amp;b` on the worker.

**Cause.** [The client's check](edges-1-what-the-first-fixes-broke.md) knew fewer ways to make an object than a worker does. It skipped a constructor with a parameter of another type than its field.
Without `-parameters` it skipped all constructors of a class that also has an empty one. It never ran a setter.

**Fix.** It converts values as a worker does (`ParameterTypes`), reads names from the table of local variables, as the compiler does (`ParameterNames`), and runs public setters.
Guessing by types was rejected, since it refuses an ordinary `Price(long euros)`. So was ASM, which every user of the client would have to carry.

**What is left.** A class with an empty constructor, compiled with neither `-g` nor `-parameters`, is still not checked. Nor are setters that are not public.

**Tests.** `ClientValuesTest`, `ParameterNamesTest`.

**Cost.** The client reads each plain argument's class file when it first meets the class, and calls its setters on a copy.
