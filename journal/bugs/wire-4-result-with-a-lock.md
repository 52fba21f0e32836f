# A result with a lock or a formatter was unreadable

**Found by** an independent test of the clients' fixes, `wire-4`. 0.3.0 read it.

**How it showed.** The Java client threw `UnreadableResult` for a class with the field `Object lock = new Object()`, or a `DateTimeFormatter`.

**Cause.** [Every part with no JSON form was marked as lost](apps-2-builders-and-parts-with-no-form.md), even one that holds no data.

**Fix.** Those two are null without the mark, also in the plain testkit, whose reply overflowed the client's stack. A list of what does hold data was rejected, since a class that it missed would be lost in silence.

**Test.** `ClientValuesTest`.

**Cost.** None. The mark exists only under compiler version 2.
