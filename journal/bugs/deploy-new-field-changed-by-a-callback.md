# A constructor changed a new field through a callback

**Found by** reading, as K90, and kept as an expected failure.

**How it showed.** A constructor printed a label, whose `toString` added a line to a new list. The deploy asked for no migration, so stored objects had no line and new ones had one.

**Cause.** `toString`, `equals` and `hashCode` were assumed to change nothing, since following them refused every new list in a Kotlin data class. A lambda that was made elsewhere and handed to the JDK was not followed at all.

**Fix.** The assumption is checked. `HandedCallbacks` finds what the JDK or a library may call on an object that construction hands it, by the object's static type. Such a method counts as construction if it may change an object that it has not made.

**Test.** `NewFieldsTest`: eight ways to a change, and five harmless ones that stay accepted.

**Cost.** The compiler analyses the flow of the user's methods that constructors reach. A field that caches a hash code needs a migration if a constructor hands such an object to the JDK. A change that only a library's own code makes, in a class that is no collection of the JDK, is not seen.
