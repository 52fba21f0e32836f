# A committed effect was never delivered

**Found by** an independent test of the clients and connectors, `callers-1` and `callers-8`.

**How it showed.** After a deploy or a kill, some effects stayed pending with no failure. Behind 40,000 failing effects of one entity, its later ones were never tried.

**Cause.** A sweep goes through the senders by the age of their oldest effect, young ones first. An answer moved a sender to an age that had been passed, and no second sweep came. A lane was refilled from an entity's oldest effects, which were those just evicted.

**Fix.** A sweep during which any sender changed is followed by another. Noting each such sender was rejected, since a busy one would be decoded at every change. While a lane overflows, an entity's effects are taken from a random place.

**Tests.** `EffectDeliveriesTest`.

**Cost.** With a backlog under load, sweeps run for up to a tenth of the time.
