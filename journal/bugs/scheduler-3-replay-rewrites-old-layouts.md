# scheduler-3: after a deploy, a replay writes what the first run only read

**How it showed.** After a deploy that added a field, one kill stopped every other worker with `two groups of one logged batch have changed`.

**Cause.** A host encodes every entity for which the journal has an entry. But the journal also has entries for temporary objects and for measurements,
and whom they are put down to depends on whether a frame travelled. That is harmless while an unchanged entity encodes to the same bytes. One that an
earlier version stored did not, so in a replay several groups each seemed to have changed it.

**Fix.** Make that true again. An entity that was decoded from an earlier layout or an earlier name remembers those bytes. If it encodes to the same as
a fresh decoding of them, it has not changed, and the old bytes are its stored form. This is in `StepRunner.encode`, so it holds for every kind of host.

A few values have another stored form than an earlier version of Baton gave them, which the decoder does not note. So if two groups still hand back one entity,
its owner drops a value that is only the old one encoded again.

An entity can also be over the size limit already, after a deploy or with a lower `valueBytes`. A store into a temporary array then aborted only if the frame
had not travelled. Such an entity's frames now park. One of an earlier layout is measured as it is decoded, so that the others' still travel.

A reference to an entity now passes as a value whatever `valueBytes` is. With a very small limit it was charged for only after a remote call.

**Test.** `SplitRunsTest`, and `SmallLimitsTest` for the reference.

**Cost.** The first write of an entity after a deploy that changed its layout decodes and encodes it once more. Until then it holds its old bytes, and each decoding also measures it.
