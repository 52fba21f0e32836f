# Options of the JIT, for a sudden load

```sh
JAVA_TOOL_OPTIONS=-Xlog:gc,jit+compilation=debug:file=%p.log:timemillis bin/baton bench --opening --workers 2 --up-flag=--worker-memory=5000 \
  --scale 0.005 --bulk 100 --rate 30000,30000,90000 --seconds 12,10,12 --in-flight 20000
```

Each figure is one run. Unless it names the quiet host, it is from six cores of a crowded one.

## Less inlining

With the JVM's defaults, [a rehearsal](465-the-dress-rehearsal.md) kept both optimising compilers busy for 45 s, and had not finished after 75. On the quiet host they still took 7.9 µs a sale in the opening.
With `-XX:InlineSmallCode=1000 -XX:FreqInlineSize=120` they were busy for 22 s, and took 4.2 µs there. [We had refused those options](194-frames-threads-and-manifests.md) when only the warm rate counted.

The fear was for that rate, and a rehearsal could lower it too, since it runs workflows that the sale does not. At 90,000 a second, in µs a sale:

| | engine | hosts and encoders | optimising compiler | all, with the log |
| --- | --- | --- | --- | --- |
| warmed by 55 s of sales | 14.0 | 14.0 | 3.0 | 60.7 |
| the same with less inlining | 13.7 | 14.8 | 1.5 | 56.8 |
| rehearsed, and 22 s of sales | 14.2 | 15.3 | 2.7 | 63.7 |
| **the same with less inlining** | 14.8 | 15.7 | 1.1 | 58.8 |

At the quiet host's peak, a rehearsed cluster with less inlining took 27.0 µs on its engines and 15.8 on its hosts, and 81.5 in all. One that sales had warmed, with the defaults, took 27.1, 14.9 and 85.3. They sold 267,000 and 282,000, but the first had 4% of its time stolen.
So the two together may cost 1 to 2.5 µs of about 30 on those threads, which single runs cannot separate from the noise. We took them for the shorter rehearsal, and since discarded code comes back sooner after a failover.

`bin/baton actors --shards 1` first seemed to show the hot host 18% slower. Then we swapped the cores. On one three, it took 6.5 and 6.6 µs with the defaults, 6.1 with both options and 7.5 with only the first. On the other three it took 8.5, 8.1 and 7.6.
So the cores differed by more than the options. A quiet host has not compared them in turn.

Forbidding speculation [cost 17 to 25%](269-cold-code-at-a-failover.md), and a rehearsal leaves it little to gain, so it was not tried again. Nor were profiles in the ahead-of-time cache, which cannot know the application's classes.

## Full collections that code sets off

The parallel collector frees classes and compiled code only in a full collection. So the JVM starts one whenever the code cache has grown by 15%, or the metaspace has passed a mark that begins at 21 MB.
One worker had three in its first 50 s. The last took 286 ms with 100 MB alive, so with a full cache of entities it could pass the limit of silence. A cold load and each deploy cause the same.
`-XX:SweeperThreshold=90` and `-XX:MetaspaceSize=192m` put them off until there is something to free. Small workers keep the low mark, since they have no such memory to spare.
