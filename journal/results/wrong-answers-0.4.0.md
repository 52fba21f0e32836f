# The wrong answers of 0.3.1: what was ended, and what was not

This page sums up the work from 5fcdb458 to the commit that adds it. The independent tests have their own pages: [deploys](test-of-deploys.md), [client values](test-of-client-values.md), [a reading](reading-before-0.4.0.md) and [the baselines](opening-and-noise.md).

## Missed

- **Silent wrong values remain in migrations,** in rare forms, and the known issues list them: a neutral constant passed to `this(...)` for a computed field; a read across a cycle; a first statement that is taken for an initialiser; a Kotlin answer moved to another type of number. Kept code can also get a rescaled value through an ordinary method, which the manual states. The first three come from one choice: a migration is a constructor, so Baton must decide which of its writes give way to stored values. That is inference again, in `ArgumentFlow`, and each fix of it brought a new case. A form with nothing to decide, such as refusing any shared code that assigns a field which stays, has not been tried.
- **The product grew** by about 10,000 lines, where the deploys and the client should have shrunk. Migrations added about 2,700, the walker 1,800 and kept code 500, net of what they deleted.
- **Two leaks stay at a worker with no token.** A proxy of its own user that adds no header lets others read the admin routes, and a tunnel of that user can be given the secret. `sock_diag` stays.
- An upper-case UUIDv7 still never expires (page 444).
- The manual has about 33,000 words, where 26,000 were wanted.
- Chains still wait over 30 s on a cold or overloaded cluster (P13).

## Older scripts that the new rules outdate

| script | why | in its place |
| --- | --- | --- |
| guards-8, guards-9, data-11, recovery-6 | they post to an admin route with no secret | tests in `verification/known-issues`, which CI does not run |
| check-1, check-2, check-5, and the recording check's plans with the annex | `@RenamedWait` is gone, runs keep their code, and stay for a minute | the check with a patch |
| the newcomer's `migration-breaks-reads.sh` | `--leave-empty` is gone | `MigrationRecipeTest` |

Of the other older scripts, only those near each change were run.

## Formats

Cluster version 17 and compiler version 3 begin with the commit "Begin cluster version 17 and compiler version 3". No files of them are kept for `CompatibilityTest` yet.

| format | first written by |
| --- | --- |
| replaced layouts and sweeps in the dictionary, and `CompiledMigration` | 6f12cb14, then f71b1215 and 1249d9c1 |
| the jar's cumulative schema | 22cf2a6f |
| kept code, and versions in the names of waits | 293036f4, then efb4a59b and c14d4310 |
| descriptions in logged calls and replies | ca32a886 |
| `LastBlobs`, and epochs' IDs | 96dddae7 |
| the log's pin, and `baton-missed-peers` | 22a49851, a8299f0d |
| the call `$renewFences`, and the status request `C` | 806fec40, 3d7c23c9 |
| the admin secret's file, and the third port's reduced status | 75f278f6, 8579c3d1 |

## The first full run of the tests

It ran on an earlier commit, while the host's load was 130 to 400 and up to 45% of its processor time was stolen. Five classes failed.

- `SlowLogTest`, `TopicOnKafkaTest` and `SecureLogTest` each missed a deadline. Each case passed unchanged, when it was run once more at a lower load.
- `OperatingTest` expected a deploy that the new rule refuses, and its edit was changed.
- `FaultCampaignTest` broke no promise, but its 2,000 seeds no longer met one rare path. It now goes on to further seeds until they do.

The feed's keep-alive went by work done, and the recording check showed a reader that never got past a deploy. It now goes by time, and has no test of its own.
