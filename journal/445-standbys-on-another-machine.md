# Standbys on another machine

**To repeat it:** `mvn -pl runtime/engine -am test -Dtest=LayoutTest`

The planner knew zones, but not machines. With no zone it took the next twelve members of a roster that is sorted by address. For four machines of ten workers,
405 of one machine's 1,026 partitions had both copies there, so its death needed the slow restore from the log. Now none has.

## How a machine is known

| option | verdict |
| --- | --- |
| the host in `--address` | It misses pods of one node, and a host with several addresses. It is kept as the last resort |
| a flag | The default would stay wrong |
| `/etc/machine-id` | It belongs to the image, so containers lack it or all share it |
| **the kernel's `boot_id`** | The same in every container of a host. It changes at a reboot, but so does every process there |

Virtual machines that were cloned while running share a `boot_id`. If all workers seem to be on one machine, another host address therefore still counts.

## How the leader learns it

The first design was a new field of `ClusterMember`. It was not built, for two reasons that reading showed:

- Members are compared whole. A leader of 0.3.1 drops a field that it does not know, so a new worker would not find itself in that leader's roster.
- With equality mended, the field would still be lost. Joiners go to the end of a roster, so old workers lead until the last is upgraded, and every member would need to tell its machine again.

So the first 20 bits of the incarnation stand for the machine, and 44 stay random. Every release carries those faithfully, and no format changes.
Two of 128 machines look alike in 0.8% of clusters, which only keeps their standbys apart as well. An old worker's bits are random, and it would seem alone on its machine and be given everybody's standbys. So the bits count only once all members support version 17.

## The order of candidates

Treating a machine as a zone was a wrong guess. The workers of a zone began at even steps among the others, counted from the roster's start. With one worker on each machine, all would have chosen the same twelve.
The steps now count from the domain's own first worker, which for such clusters is the old order.

The cost: a lone worker beside a machine of ten keeps all ten workers' standbys. Zones always had that. No speed was measured.
