# Updates on Kubernetes, proxies, and the heap's guard

**To repeat it:** `mvn -pl tools/cli -am test -Dtest=KubernetesFilesTest,AdminClientTest,SurroundingsTest`

## Updates

With one log node down, a change of image made the controller of Kubernetes 1.34.3 stop a second. Under `podManagementPolicy: Parallel` it ignores unready pods of lower ordinals, and it never heeds a disruption budget.

| option | verdict |
| --- | --- |
| `OrderedReady` | A cold start never ends, since no log node is ready alone |
| `maxUnavailable` for StatefulSets | Behind a feature gate in that version |
| a `preStop` hook that waits | The pod is already terminating, and is killed after its grace |
| **`OnDelete`, and a script that evicts** | Chosen. An eviction keeps to the budget, so it is safe beside a drain |

Scaling down has no such guard, so the script lowers `replicas` by one only while all pods are ready. A pod can still fail in the instant between.

The script was run once against that API server, with its controllers for StatefulSets and budgets, and readiness set by a script. It waited for a pod that was down, and then replaced or removed one at a time.

## Proxies

A deploy whose review took 191 s gave up behind nginx after 126 s, since its two minutes ran from the first try. A repeated deploy joins the review that is under way.
So a 504 or a hang-up is now repeated for free, if it came after at least 4 s and `/healthz` answers. One that comes at once still uses up the deadline.
`baton runs` gets no such rule, since its work would begin again at each try and never end.

`baton each` cut its checks by characters of arguments, and the client its batches at 4 MB. Both now stay under nginx's 1 MiB, in bytes as sent. A jar cannot be cut, so its 413 is shown.

## The heap's guard

The guard took its marks from `maxMemory()`. Under `baton dev`, adaptive sizing left 398 MB usable, below the mark of 409, and the process died.
Giving `dev` the worker's options was the obvious fix, and would have been half of one: without adaptive sizing a young generation never grows, so a small `-Xms` brings the fault back.
The marks now also go by the old generation's limit plus the present size of Eden. For a worker's usual options they are unchanged.
