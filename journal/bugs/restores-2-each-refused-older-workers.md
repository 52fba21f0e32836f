# restores-2: `baton each` refused every worker of 0.3.0

**Found by** an independent test of the commands' fixes, `restores-2`.

**How it showed.** Any job over entities ended with "Upgrade the workers", even with `--from`.

**Cause.** [An earlier fix](edges-1-what-the-first-fixes-broke.md) required the list of each class's supertypes, which 0.3.0 does not give, even where it could not matter.

**Fix.** The command refuses only if it lists the entities itself, and another class has a workflow of that name, and so may be a subclass.

**Test.** `JobClassesTest`.

**Cost.** None.
