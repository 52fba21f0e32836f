# A resting worker refused the calls of an idle cluster

**How it showed.** In CI, `baton call` ended with "this worker is not serving" after 15 s. No release had the bug.

**Cause.** A few pauses on a crowded machine made one worker rest, and it then refused every call. A client that knew only that worker had none left.

**Fix.** It refuses calls only while the cluster is busy, and says why. [The decision](../554-a-resting-worker-serves-a-quiet-cluster.md) has the options.

**Test.** `RestTest`, two tests in `HttpConnectionTest`, and `InFlightCallTest`.
