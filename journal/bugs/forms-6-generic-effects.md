# A generic effect's body did not say which record it held

**Found by** an independent test of effects, `forms-6`.

**How it showed.** A `Notice<Event>` had the body `{"event":{"cents":5}}` for both `Paid(5)` and `Refunded(5)`.

**Cause.** A body is written by the effect's class, in which `T` is only `Object`. A record had `"@type"` only where a sealed interface was declared.

**Fix.** In a generic effect, a record of a sealed interface also has `"@type"` where a supertype of that interface is declared. That goes by `CompilerRelease.V0_3_1`, and the body of a pending effect stays as it was sent.

**Test.** `GenericEffectsTest`.

**Cost.** A `Notice<Paid>` gets the member too, since the bytecode does not tell it from a `Notice<Event>`. For a receiver that refuses unknown members, declare an effect that is not generic.
