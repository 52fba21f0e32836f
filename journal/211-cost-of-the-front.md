# What HTTP, JSON and the drivers cost

```sh
java @bin/jvm/common.options -cp 'target/lib/*' benchmarks/StubWorker.java examples/kestrel/src/main/java 8080 &
bin/baton bench --urls http://127.0.0.1:8080 --scale 0.002 --bulk 100 --warmup 5 --seconds 8 --rate 650000 --threads 2 --in-flight 40000
bin/baton mix onsale-long:4000000 --urls http://127.0.0.1:8080 --no-check --warmup 0.4 --rate 650000
```

A host that sells 380,000 a second also carries its own load. Profiles gave HTTP and JSON 3.3 µs a request in the workers, and the driver 4, against limits of about 0.7 each.
The stub is the real HTTP server and Kestrel's real catalogue, with an engine that answers at once. It shared three cores with the driver, on a virtual machine whose load was 80 to 150.
Figures are µs of CPU for a request, from the kernel, over four seconds.

## `bench`

| three runs, in turn | the driver | the stub's HTTP threads | p99 of the worst second, ms |
| --- | --- | --- | --- |
| before | 2.42, 2.19, 2.26 | 1.18, 1.12, 1.09 | 453, 42, 25 |
| after | 1.83, 1.58, 1.50 | 1.03, 0.88, 0.86 | 44, 11, 10 |

All six kept up with 650,000 a second, on two lanes. So the old driver could offer the rate too, and the gain is about a quarter.
The changes were not timed one by one. These are their parts of the profile:

| change | before | after |
| --- | --- | --- |
| a reply streams to the auditor, with no tree | 2.1, or 68% of the lanes | 0.7, in a quieter run |
| each lane has its own set of sold requests, and no lock | not visible with two lanes | |
| a run of calls to one workflow is counted at once | 7% of the HTTP threads | |
| a call's signature is copied already encoded | 2% of them | |

A lane now takes 100,000 a second, so that it wakes less for each request, and there may be eight.

**Options for the driver's JVM all lost,** although page faults were over a tenth of its first profile:

| | the driver |
| --- | --- |
| the parallel collector with 384 MB of young space, overloaded, with 400,000 in flight | 2.18 to 2.74, of which the lanes took only 1.2 to 1.4 |
| G1 with a first heap of 5 GB, and huge pages | 1.86, 2.58, 6.35 |
| the same with at most 1 GB of young space, in turn with the first table | 2.03, 1.81, 1.82 |

## `mix`

It encodes every body beforehand, so it could already offer 629,000 a second. Its troubles were memory and its own pauses: each reply became a tree, and the collector copied every response during the run.
Responses now wait outside the heap, a result stays text, and an unchecked run keeps only each status.

| | answers a second | p99, ms | the whole command |
| --- | --- | --- | --- |
| before | 628,579 | 350 | 94 s of CPU |
| smaller replies and requests, with `mix.options` | 649,844 | 164 | 59 s |
| responses outside the heap too, with the test suite on the same cores | 415,556, 562,241, 611,546 | 2,218, 863, 270 | 58, 71, 58 s |

The machine's load in those last runs was 230, 180 and 120, so they do not show what keeping responses outside the heap gains or costs.
Three more pairs, in turn and at a load of about 130, lean its way without settling it:

| responses | answers a second | p99, ms |
| --- | --- | --- |
| on the heap | 584,024, 605,652, 632,064 | 682, 509, 232 |
| outside it | 648,576, 540,323, 632,974 | 42, 878, 153 |

## The wrong guess

We took the workers' 3.3 µs for JSON. The same code takes 1.1 on the stub, of which parsing is 41%, writing replies 10% and the socket 15%. In a real worker the thread sleeps between
posts and reads replies that other cores wrote, so the rest is probably waking and cache misses. A faster parser could not gain more than 0.4 µs, so none was tried.
