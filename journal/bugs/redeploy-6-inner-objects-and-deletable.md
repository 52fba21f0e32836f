# An entity with an inner object could not become `Deletable`

**Found by** an independent test of the fixes of deploys, `redeploy-6`.

**How it showed.** The deploy was refused for a stored reference that no source had.

**Cause.** [The compiler gives an inner object a reference to its entity](user-10-11-enclosing-objects.md), and the cluster knows only that some reference was stored.

**Fix.** If an unread enclosing object can explain the references, the deploy searches the state, and is refused only for one in a field that remains. The inner classes of a `Deletable` get no such field, so theirs are dropped.

**Tests.** `InnerClassesTest.anEntityWithAStoredInnerObjectMayBecomeDeletable`, which failed before, and `butNotWhileAnotherEntityRefersToIt`.

**What is left.** Such an inner class cannot move to another entity, since stored objects would keep the old one. Making it static as it moves goes through.

**Cost.** That deploy reads every entity. No format changes.
