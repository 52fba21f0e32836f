# guards-4b: a stored `ZonedDateTime` moved when its zone's rules changed

**Found by** reading the codecs, for the digest of [guards-4](guards-4-a-replay-changed-stored-values.md).

**How it showed.** A value that was stored as 08:00 read back as 09:00 on a JDK with other rules for its zone. That needs no crash and no replay.

**Cause.** It is stored as text, and `ZonedDateTime.parse` keeps the instant and applies the present rules. In plain Java the object never changes.

**Fix.** If the offset that was stored is no longer the zone's, the value is made from its serial form, which is the JDK's only way to make one with any offset. A jar of 0.3.0 or earlier reads it as before.

**Test.** `StoredZonesTest`.

**Cost.** One comparison for each such value that is read. The stored form is unchanged.
