# 139: `baton each`

```sh
benchmarks/indexes/run.py import
```

## The problem

The recipe for a migration was a shell loop over `baton list`. It started a JVM for each key, and after a failure nobody knew what had run.

## Where progress is kept

| option | |
| --- | --- |
| A file beside the command | It can be lost, or be ahead of or behind the cluster. |
| A job inside the cluster | It would need a log record, a scan by key and a place to keep an import's file. |
| **Nowhere: request IDs come from the job's name** | Chosen. A call that ran gets its first reply, so the counts are those of the whole job. A resumed job costs as much as a new one. |

That leaves two traps. A line that is inserted moves every later one to another ID, and the last would run twice. And a paced job would take as long again to reach where it had stopped.
So the command first finds that place by a binary search with look-ups. All calls before it are answered before any after it is sent, which shows a moved line as a conflict in time.
A reply from before that place does not count against the rate. A line that is inserted among the calls that were under way when the job stopped may still be found too late.

## Refusing a file before anything runs

Whether `"5"` or `"1/2/2027"` fits a parameter is decided by the worker's catalogue. A validator of the OpenAPI schemas in the command would have been a second, looser copy of that.
So `POST /v1/check` reads a batch and runs none of it. The file is held in memory, which also serves a pipe, and a file that changes meanwhile.

A heading above keys cannot be told from a key. It counts as `gone`, and the command names it. A comma is a second column only in a file named `.csv`, since `baton list` prints one as it is.

## Speed

A million lines, from the command's start to its end. Two cold workers, three log nodes and the command shared four AMD EPYC cores of a busy host. Each figure is one run.

| | one check at a time | four at a time |
| --- | --- | --- |
| import | 25.4 s | 21.7 s |
| of which reading and checking | 6.5 s | 5.2 s |
| the same command again | 28.5 s | 29.4 s |
| list the million, and call each | 32.9 s | 28.7 s |

The rate rose from 17,000 a second in the first five seconds to over 90,000, as the JVMs warmed. Nothing here was measured on a whole host.

The bar first counted replies in the order of the file. One slow call then held it still for 30 s, while thousands of others had run.
