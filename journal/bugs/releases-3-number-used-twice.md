# The migration of a merged branch never ran

**Found by** an independent test of a service through many releases, `releases-3`.

**How it showed.** One `@Migration(2)` had run and was deleted. A branch brought another, from dollars to cents. The deploy said nothing, and $100 were 100 cents.

**Cause.** A migration was known by its number alone.

**Fix.** The compiler notes a digest of each migration, and each deploy hands them all on (`MigrationHistory`). One whose number its stored class has reached is refused unless its digest is among them.

**Test.** `MigrationHistoryTest`.

**Cost.** A correction of a migration that has run is refused too. So is one that was deleted under 0.4.0 and comes back, since no digest of it was kept.
