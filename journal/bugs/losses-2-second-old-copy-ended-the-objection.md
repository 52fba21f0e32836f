# A second old copy of the log ended a worker's objection

An independent test of [the fix for seen losses](lognode-3-4-a-seen-loss-was-forgotten.md) found it: `losses-2`.

**How it showed.** The log nodes started on old copies, and the leading worker saw the loss and objected. The operator tried again, with copies that were as old.
That worker started first and refused them, but the two others served without five acknowledged requests.

**Cause.** The objection went with the first copies. The worker found the second too short, and stopped without objecting there.
It also took any copy that was long enough and lacked its objection for the right one, so it would have forgotten the loss once the others had filled those offsets.

**Fix.** The note on its disk also has the offset and checksum of the last record that it appended to that stream before the outage. `Log.requireBack` compares that record as well as the length. If either fails, the worker objects in this copy too.

**Test.** `WitnessTest.itObjectsAgainInAnotherCopyThatLacksTheRecordsToo`, and `OutageAuditTest.aLaterProcessTellsTheLostRecordFromAnotherAtItsOffset`.

**Cost.** One more read at a start after a loss.

**Format.** `LossStamp`, which no release has written yet, has a fifth field.

**What is left.** Each member now has [its own note](../350-workers-witness-every-reply.md), and refuses the second copy even if it starts before the witness. A witness that had appended nothing in the lost part of that stream, or whose record has been trimmed, can compare only the length, that note and its snapshot.
