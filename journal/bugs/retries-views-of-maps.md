# Views were paired with the wrong map, or with none

**Found by** `ClientValuesTest`, and an independent test of retries, `echo-2`, whose fix left read-only maps out.

**How it showed.** Under one ID, `zip(names, map.values())` got the reply of a call with the amounts swapped, and so did the views of a read-only map. A true retry with the keys of one map and the values of another got a 409.

**Cause.** The client guessed a view's map from its class and size.

**Fix.** [It reads which map that is](../706-the-map-behind-a-view.md).

**Test.** `ClientValuesTest`, whose three expected failures now hold. An independent test of the fix, `retries-of-views`, added two maps that change places, a wider copy, and values that are not sent.

**Cost.** One warning from Java 24 on, in a client that makes such a call.
