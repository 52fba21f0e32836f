# Long and wide requests read hot objects where they are

```sh
bin/baton mix checkout-with-jobs --rate 50000 --count 1500000 --warmup 0.3 --by-workflow    # and with --no-timed
```

## The problem

A forecast reads the hot event, and then computes for 50 ms. Its slow host had the event recalled for all that time. A report reads 200 hot objects, and pulled them all to one host.
In [the model](262-chains.md#each-change), one of each a second raised the p99 of the checkouts' posts from 78 ms to 114 or 123.

## The options

| the request | what is wrong with it |
| --- | --- |
| runs on copies, and is checked afterwards | A hot object has always changed by then |
| gets a position, and then asks the holder | The holder has mostly passed that position |
| reads old versions, which holders keep | Each write would have to encode its object |
| reserves a position ahead | That stops the clock, and only one request can at a time |
| **names the objects in its seal, and the sequencer tells their holders** | It holds its position while it runs |

We built the last, as `RemoteReads`. It is how Calvin's participants read. A holder hears of the position between its own batches, so it has exactly the version that is due.
That order only makes success likely. The run counts by the stamps, like any other, and after four that did not, the request fetches its objects.

With it the p99 was 71 ms, in one run of a build that had other gains too. The jobs took as long as before.

## What failed

The planted bugs of its rules were nearly all missed, since the campaigns made about four remote reads in a seed. The campaign `POLLS` finds each within five seeds.

## What is left

Such a request holds up snapshots, effects and the feed while it runs, as one that reads the time does. Before, it held up every user of the object instead.
A long request that writes a hot object still holds it. A host gives plans to only two wide requests at a time, so a stream of them still gathers its objects on one host.
