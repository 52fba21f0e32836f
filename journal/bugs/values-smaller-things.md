# Smaller bugs in values, with no ID

A test such as `values/caches` is a case of the construct suite, which `DifferentialTest` runs.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| An entity that passed an entry of its own map, and then stored it, could never update that key again. | The entry was pinned. Storing it now aborts, as it does if it has not been passed. | `values/only-what-is-stored-is-pinned` |
| The text of a `LimitExceeded` depended on placement. | The search for an array's owner, which only some placements need, could abort. It no longer can. | `limits/grown-before-an-array-leaves` |
| An argument was moved although its sender still saw it, so the entity missed a later change. | The application's own `Clock` was taken for immutable, and a constructor that only JSON calls for the owner of its object. Such a change now aborts. | `sharing/clock-of-the-application`, `sharing/passed-on-by-its-constructor` |
| A parameter with a cache, such as Lombok's lazy hash, was refused as an inner class. | `JsonForms` took every synthetic field for an outer instance. Only a final one is. | `values/caches` |
| `reversed().replaceAll` and `removeIf` called back in the other order than the JDK. A part of a `Stack` outlived a `sort`. `Arrays.asList(...).removeIf` tested every element before it refused. | The stand-ins now follow the JDK, except for a part of a reversed list, whose `replaceAll` calls back in that part's own order. `List` specifies none. | `callbacks/order-of-bulk-changes` |
| `Testkit.plain` accepted unknown fields and duplicate keys. | Its reader never looked for them. It now refuses them, as a worker does. | `PlainArgumentsTest` |
| The compiled `Testkit.state()` threw on a `ConcurrentHashMap` whose keys' `hashCode` calls entities. | That map's iterator hashes each key. The testkit now reads the table beneath it. | `StoredMapsTest` |
| `Testkit.plain` threw when it undid a change through a stored `subList`, and emptied a map whose `entrySet` was stored. | It refilled the collection before its view. Views now come first. A `subList` that the aborted request made invalid stays so, since the JDK's count of changes cannot be put back. | `PlainTestkitTest`, and `LibrariesTest` for Guava's filtered map |
| `Testkit.plain` showed later changes in a pending effect. | It wrote the JSON when asked. It now does so when the effect is sent, through `World.onSend`. | `PendingTest` |
