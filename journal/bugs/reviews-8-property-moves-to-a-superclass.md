# A stored object changed as its property moved to the superclass

**Found by** an independent test of the deploy's review, `reviews-8`. `data object Gold : Plan() { val price = 1000 }` became `Gold : Plan(2500)` in an accepted deploy, as it does in 0.3.0.

**Cause.** The property was a static and became an instance field. The review took that for one removal and one unrelated addition.

**Fix.** A property's successor is sought among the object's new fields too.

**Tests.** The cells `object whose property moves ...` of `KotlinEditsTest`. The one that moves up and changes failed before.

**Cost.** Removing a property while the superclass gains another takes two deploys, as it does within the object. No format changes.
