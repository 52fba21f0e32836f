# Copies of a record were taken for other objects

**Found by** an independent test of the deploy's review, `reviews-7`, and by [the fix of `language-2`](language-2-user-4-records-lose-their-identity.md).

**How it showed.** `plan == Plan.FREE` was false once the constant differed from its stored copy. And after a record became a class, a change to one that two entities held reached only one.

**Cause.** A comparison aborts only if a copy is like the present constant. The search for shared copies looked at one entity at a time.

**Fix.** Both deploys are refused without `--drop Class.objectIdentity`. The first is refused only if the code names that static in an `==`. Otherwise any library that compares two objects would be refused wherever a price had ever been edited.
The search remembers the contents of the copies across entities. [Page 320](../320-records-stored-as-copies.md) had rejected that, since equal lines in two carts now ask for the flag. But nothing else can tell them from one shared line.

**Tests.** `RecordIdentityTest`, of which four failed before.

**Cost.** More deploys that make a record changeable need the flag, and so does any with over a million parts in its copies.
A constant that reaches the `==` through a parameter, a collection or a Kotlin getter is still missed.
