# Output that nobody reads

**To repeat it:** `mvn -pl tools/cli -am test -Dtest=SurroundingsTest,LineQueueTest`

A log collector stalled, and a worker's pipe filled. At the next join its engine's thread blocked in the logger. Pings were still answered, so nothing committed for a minute.

| option | verdict |
| --- | --- |
| an asynchronous appender of Logback or Log4j | It covers only the logger. `baton dev` prints on the engine's thread, and uncaught exceptions go straight to the stream |
| move each call off the engine's thread | Kafka's threads log too, and the next new line would bring the fault back |
| **replace `System.out` and `System.err` by a queue** | Chosen, for `worker`, `log` and `dev`. `-Xlog:async` does the same for the JVM's own lines |

The queue holds 4 MB and drops its oldest lines, since the newest say why a process ended. One queue serves both streams, which keeps their order in a shared pipe.
The thread that writes applications' lines waits while the queue is half full, so that those push out none of Baton's own. It has its own bound.

Shutdown hooks run in no order, so one hook that drains would miss what the others say. Each hook therefore drains after itself, for 5 s at most, and a halt for 1 s.
Writing through once the shutdown begins was the first idea. But a worker serves for minutes while it leaves.

Lines that are queued when the process is killed, or runs out of memory, are lost. With a reader that keeps up, those are the last microseconds' worth. No speed was measured.
