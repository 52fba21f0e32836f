# A worker that was told to stop waited 30 s, and made the next wait too

**Found by** `bin/baton simulate faults`, seed 561.

**How it showed.** A worker with no state started alone, and [waited for witnesses](../350-workers-witness-every-reply.md#who-waits-after-an-outage-of-all-workers). It was told to leave, but waited to the end, logged a roster of only itself, and then stopped.
The other worker was now no member, so its disk was no witness, and it waited 30 s as well.

**Cause.** The winner of a claim counted as inside, and so left only once it had a generation.

**Fix.** One that awaits witnesses, and that nobody has joined, leaves at once, and logs no roster.

**Test.** `EmptyDiskTest.aWorkerThatIsStoppedWhileItAwaitsWitnessesAloneLeavesAtOnce` failed before.

**Cost.** None.
