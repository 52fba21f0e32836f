# A rename changed the type of pending effects

**How it showed.** A deploy renamed the effect `Charge` to `Bill` with `@Renamed`. A `Charge` that was pending, and may have been delivered already, was then a `Bill`, with the same ID and the old data.
It waited for another URL, whose receiver need not know that ID. The documents say that a body is fixed when it is sent.

**Cause.** The outbox kept the JSON of the components, and the type was taken from the class at each delivery.

**Fix.** The outbox keeps the name in front of the JSON. The answer goes to the class as it is called now. The deploy says that the old `--effect` is still needed.

**Test.** `StoredValuesTest.aPendingEffectKeepsItsTypeWhenItsClassIsRenamed`.

**Cost.** The name and two bytes for each pending effect. The logged jar has one more entry, `old-effect-names`.

**Effects that 0.2.0 sent** have no name, and at first still followed their class. Each deploy now hands on what the classes were called in the last version that 0.2.0 compiled (`OldEffectNames`). The same test shows it.
