# A mark is one token

    mvn -pl tools/cli -am test -Dbaton.long=true -Dtest='OneHistoryTest,FeedAndBackupTest'

## The problem

The feed had two silent gaps. A bare position was accepted by a log that had been put back or made anew, unless the reader also kept a name and sent it as `--cluster`.
And with no `--after`, the feed began wherever the log did, so after a purge it left out entities that exist, and exited 0.

## The options

| | result |
| --- | --- |
| Require `--cluster` beside `--after` | Two values to store together, and `any` stays as the way round it. |
| Put the history into the number | Positions take up to 52 bits after a restore, and JSON's readers keep 53. |
| One text that holds both | Chosen. `mark=$(baton export ...)` and `feed --after $mark` work unchanged. |

A mark line keeps `through` as a number, since readers compare it with positions. The beginning is -1 in every history, and is the default.

The log accepts a mark only if it would give the same token for that position. 0.2.1 also accepted any mark whose generation it had forgotten, after 256 more. That is now a 409, as it is for a backup.

## What it costs

A reader can no longer start at a position of its own choosing. One that went on across a restore by its number needs the mark that `baton restore` now names.
We first missed that case, and found it when the check of the promises had no way to follow a restored cluster.
