# Every command, route and client

```sh
bin/baton interfaces
```

## The problem

Only batches of checkouts had been tuned. An earlier study had found four gaps elsewhere: a command's own start, the testkit, an export that cannot choose a class, and the reloads of `baton dev`.
We first wrote [one benchmark](../benchmarks/README.md#every-command-route-and-client) for all of them. Every figure here is from two cores of a busy host.
This is its one run before any change. Seven JVMs shared those cores, so it shows how each time grows, and little else.

```
Every answer was right. Milliseconds, small/large:
commands: cluster up 32000/31000, call 3600/3200, watch 2600/2400, inspect 2100/2500, runs 3800/6300, each 4500/8900,
  export 5000/13000, feed 5100/9600, list 4000/5500, backup 3000/3600, restore 4800/6100, init 7300/7800,
  pending 1500/2700, answer 2300/2200, cancel 1900/2000, status 3800/2900, cluster status 1100/1000,
  quarantine 1900/2400, raise-version 2300/2000, deploy 4900/7300, purge 18000/26000, leave 13000/13000,
  cluster start 7700/7900, cluster down 3000/2700, restart 35000/25000, help 600/690, new 1000/1100, (javac) 1100/2400,
  compile 3400/6500, explain 2500/5800, dev 3300/5200, reload 1 1300/2900, reload 5 1100/3200
Java: load 21000/78000, calls 490/1000, lone call 110/41, large map 75/52, watch 190/150, old reads 5500/17000
TypeScript: types 1100/840, calls 720/2300
routes: call 29/21, read 23/19, watch 42/26, check 23/88, batch 420/950, retried 230/510, requests 400/580,
  request 36/17, healthz 7.0/0.81, readyz 2.6/1.5, startupz 2.5/0.40, openapi 10/6.1, console 5.8/1.1, metrics 18/12,
  status 9.6/2.9, application 3.9/2.1, quarantine 2.4/2.0, entity 34/60, keys 550/970, aborts 3.4/1.2, abort 2.9/2.0,
  trace 32/53, run 9.9/15, runs 690/1900, pending 24/29, effects 40/73, cancel 42/27
plain testkit: open 780/190, calls 45/100, large map 0.72/13, state 110/260
compiled testkit: open 930/360, calls 550/2600, large map 7.5/45, state 140/1200
```

## A command's start

These are medians of five runs in turn, against `baton dev`, with their ranges, in seconds. Each row adds to the one above.

| | `call` | `inspect` |
| --- | --- | --- |
| before | 1.43 (1.30 to 1.62) | 1.15 (0.98 to 1.28) |
| only the JIT's first tier, and the serial collector | 1.19 (1.13 to 1.24) | 0.86 (0.71 to 1.05) |
| picocli reads only the named command's flags | not timed alone | 0.71 (0.58 to 0.94) |
| the Java client closes its HTTP client, whose thread the JVM awaited at exit | 0.76 (0.72 to 0.82) | does not apply |
| the default collector again, in a later series: **the default** | 0.72 (0.64 to 0.75) | 0.66 (0.59 to 0.79) |
| after `baton aot`, which now trains a cache on a deploy | 0.54 (0.51 to 0.60) | 0.43 (0.39 to 0.46) |

- No collector is chosen, since a JVM refuses to start if `JAVA_TOOL_OPTIONS` names another.
- A class-data archive gave `call` 0.88 s where an ahead-of-time cache gave 0.76, before the changes to the code. The JVM can make such an archive by itself, but the first command would take over a second longer, and commands that run at once would write one file.
- What is left is mostly the loading of Jackson and of the JDK's HTTP client, which prepares TLS even for plain HTTP.

## The other changes

Each range is of three runs in turn.

| change | what was timed | before | after |
| --- | --- | --- | --- |
| `export --class` drops other classes before the merge | 20,001 of 220,001 entities | 3.5 to 4.2 s, for all | 2.1 to 3.0 s |
| The compiled testkit keeps its thread between calls | 10,000 small calls | 2.2 to 3.1 s | 0.28 to 0.39 s |
| It audits a decoded entity against the stored form, and so encodes it once | a change to a map of 100,000 | 36 to 39 ms | 17 to 29 ms |
| | a change to a map of 10,000 | 4.8 to 5.6 ms | 4.8 to 5.2 ms |
| Commands that compile get the JIT thresholds of `dev` | compiling 7,370 lines of Kestrel's copies | 8.7 to 9.2 s | 6.4 to 8.4 s |
| A review loads the next version once for all ancestors, and packs one jar where it packed two | the fifth reload of those lines | 5.3 to 5.7 s | 4.3 to 5.1 s |
| | the first | 5.5 to 6.1 s | 5.0 to 6.0 s |

The testkit's two changes were timed together, and so were the review's. The compiler's row includes the quicker reading of flags.
The parallel collector would compile in 6.0 to 8.0 s, and is left out for the reason above. For 58,960 lines, with that collector, single runs took 29.5 s with these thresholds and 27.9 s with only the first tier, against 33.9 s before.

## Wrong guesses

- That `call` was slower than `inspect` for its look-up of the horizon. The two took the same CPU time, and the difference was the wait at exit.
- That the compiler had a hot spot. At 58,960 lines javac is a quarter of the compiling thread's time, the checks are 15%, and no other stage reaches 10%.

## Still open

- **A reload misses its 2 s** on these cores. Every edit compiles everything, and only an incremental compiler would change that. No stage of the compiler was changed, and 200,000 lines were not timed again.
- **Each reload is slower than the one before,** since a review loads every earlier version. We considered skipping those with the same declarations. But the comparison also reads constants, the digests of lambdas and the uses of indexes, and a wrong skip would strand data.
- Both testkits still go through a whole entity for each call that uses it. The plain one must be able to undo it, and the compiled one stores it on purpose.
- Reading old entities was not changed, since stores already keep recently decompressed blocks. The audit was not timed again.
