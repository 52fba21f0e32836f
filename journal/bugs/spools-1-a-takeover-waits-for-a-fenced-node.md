# spools-1, spools-3: a takeover waited for a spool whose node was well

**Found by** an independent test of the log, `spools-1` and `spools-3`. The last check of 0.4.0 had met the second once.

**How it showed.** After a power loss, one slow log disk kept the cluster down for as long as it was slow. After a split of 8 s among the log nodes, two that were ready served nothing until the third came back.

**Cause.** Kafka's fencing left a spool with no leader, so it could be neither sealed nor read. It also raised the spool's epoch, which a takeover took for a restart. And a leader that stepped down dropped the commits that it had in memory.

**Fix.** [A spool's notes](../600-a-spool-says-what-it-may-have-lost.md) name the run of its process, and seal it while it is fenced. A leader that steps down keeps its tail, and appends it to the spools.

**Test.** Three cases of `SpoolsTest`: a node that stands aside, nodes that were only fenced, and a leader that hands on its tail. `SpoolsOnKafkaTest.aTrimShowsThatKafkaHasFencedTheNodeForAMoment` requires the note.

**Cost.** A leader that steps down reads the control stream once more.
