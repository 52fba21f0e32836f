# A reading before 0.4.0

A reader who wrote none of it read the changes from 5fcdb458 to 4fa25e73, but for the renames, the benchmarks' Java, the Java client's values and the code of migrations.
The verdicts come from reading. Only the first three faults were run, in single tests, and no cluster was started. The reader's own fixes have had no second reader.

## Faults found

| fault | outcome |
| --- | --- |
| A log moves to its predecessor's hosts, and two volumes fail to mount. Every pin then names the earlier log, which outvoted the third disk and served. 0.3.1 refused that by the dates. | Fixed: a disk that was written last is not outvoted at a cold start (`IdentityCheckTest`). |
| For a day after a receiver's name was removed, effects went to its last address, however old. Without TLS, a stranger there got them and could answer. | Fixed: they need an address that the name server confirms (`LastKnownAddressesTest`). |
| A listener could have a command read any file of 64 hexadecimal digits, through a link named `baton-admin-token`. A stranger got only an HMAC of it. | Fixed: no link is followed (`AdminSecretTest`). |
| A tunnel that the command's own user runs counts as that user's listener. The host behind it gets a local worker's secret, if it names the file. | A known issue. |

## Changed tests

| test | verdict |
| --- | --- |
| The simulator's judge of repeats (4a337825) | Right, and as strict as promise 4 allows. A request takes effect between its first send and its first reply, so only the first send bounds it. First calls and reads keep their bounds, and each reply must still have the log's position. `EvictionTest` is unchanged. |
| `FaultSimulation`, `DiskAudit` | Stricter: the audit also checks machines, and no draw was added. The two workers of a machine only share a name for placement, and do not fail together. `LayoutTest` covers that loss. |
| `FailedWinnerTest` | New. It checks the time, the members and every reply. |
| `WitnessTest`'s hole | Five tests of the loss replace one that was expected to fail. They replace records under a new epoch, where it flipped a byte. Damage without a restart is for the log node's own scan. |
| `WitnessTest`'s empty worker, `lognode-6` | They show the limit with a longer `coldStartMillis`. Two unchanged tests still hold the default between 28 and 35 s. |
| `IdentityCheckTest` | Stricter about dates, but it had lost the case in which only a date is right. That is back. |
| `AdmissionTest` | The test of a date in the future went, though its rule stayed. That is back. |
| `trusted-disk` | It now keeps the worker's disk, as the stated guard needs, and also demands the refusal's text. |
| `old-topic` | As strict. It shows the value before the deletion, a refusal in the other direction, and a restart afterwards. |
| The other tests of limits (f203cd95) | Each asserts the same facts as before, or more. |
| `ConsoleTest`, `SeatMapTest` | Stricter. The changed steps follow the new order of the slowest calls, and the section that a reload keeps. |
| `RunDeploysTest`, `FoldedConstantsTest`, the matrices of edits | Old runs are now compared with the old code, and the refusals are of what kept code uses. The deleted cases were of variables that passed into new code, which only a migration now does (`RunMigrationsTest`). |
| `ConstructorAssignmentsTest`, `DeployTest`'s initialisers | `NewFieldsTest` stands in their place, and expects refusals where they expected a guess. A few cases ask for the first obstacle or any, where they asked for the only one. The same refusal is still demanded. |
| `runs-and-indexes` | Bookings stay for a minute, the new least, so fewer deletions meet a fault. All must still be deleted. Its client had begun to take every 401 for a 503, and now does so only on admin routes. |
| The four scripts that posted without the secret | Their equals have the same sizes, times and verdicts: the stale worker's rollback and the abandoned deploy in `test_deploys.py`, with ten tries for five, and both tests of `test_changes_under_load.py`. CI runs none of the four. |

## The new rules

| rule | verdict |
| --- | --- |
| Offsets with epochs | No loss or false alarm found. Trimmed blobs pass, and a log that cannot name its epochs only costs reads. |
| The pin | Besides the fault above: a folder that is wiped and founded anew, reused paths, and a blackout all start. Without a pin, as in a new pod, a stray disk makes all wait, where 0.3.1 often went on. A copy from before a restore counts as such a disk once the old topic is deleted. Pins are never removed. |
| Forgotten folders, missed peers | They only refuse. A note is cleared before the two nodes can have been in sync for long. |
| Purges | Sound. A node that splits between the scan and its renewal can keep an old fence, until a purge by a restarted leader. A log node of 0.3.1 is named as not having closed its connections. |
| `baton delete-topic` | It spares a topic whose leader answers, counts unsettled batches, and deletes by ID. A stopped cluster with a complete copy for staging would be deleted, on the operator's word. |
| Access | A stranger's listener gets a token that is good only at its own address. Every change is a `POST`. The exceptions are above. |
| Placement, the failed winner | Safety still rests on the control log alone. A machine with one worker gets all the standbys of a machine with many. |
| Queued output | Every halt waits for it, except the JVM's own when memory runs out. |
| Names | Nodes may call an address that has moved. Without certificates, they then rest on the checks of IDs. |

## What 0.3.1 can meet before version 17

| thing | verdict |
| --- | --- |
| `LastBlobs`, and the epochs in snapshots, stamps, acknowledgments, the timeline and `Serve` | Zero or absent until version 17. |
| Pins and missed peers in a status | 0.3.1 only asks whether a real stream is in that set. |
| The reduced status of a node with a certificate | 0.3.1 uses from it only what is left, except to announce its new address. The changelog now says so. |
| `baton-missed-peers`, `baton-admin-token` | Ignored. |
| The call that renews fences | Only a jar of compiler version 3 has it. |
| A sample of several records, in a worker's note of a loss | 0.3.1 skips the new field, and would go on refusing the right folders. That needs a loss and then a way back, and errs safely. |

## The limits

The arguments of [page 437](../437-limits-are-not-bugs.md) hold, except that two cases were only too costly to fix: a replay that differs on a large, busy entity, and such an entity that cannot be encoded. They are a known issue again.
That for a member whose disk also went back rests on a price, 30 s at each blackout that kills a machine, and not on two equal histories.

The five promises are unchanged. The guarantees had silently lost three things, which they state again: the bound on how far the time lags, the refusal of two earlier disks beside a later one, and every reason for which the log waits for an operator.
