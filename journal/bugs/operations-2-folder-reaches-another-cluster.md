# operations-2, operations-6: a folder reached another cluster

**How it showed.** `cluster start` and `cluster down` on a copied folder wrote to the original, or killed it (operations-2). `deploy --dir` of a
stopped cluster deployed on another that had its ports (operations-6).

**Cause.** `cluster.json` has absolute paths, pids and URLs, and they were believed wherever the file was.

**Fix.** `ClusterFolder` moves the entries of a copied listing to the copy, where they have no process. A copy's first start needs all its ports free.
`--dir` names only workers whose processes run, unless another tool wrote the listing.

**Test.** `KeptSettingsTest`.
