# TypeScript dropped optional arguments, and read a missing field as undefined

**Found by** an independent test of the connectors, `connectors-17`, and an independent test of the clients and connectors, `edges-2`.

**How it showed.** `setLimit({ cents: 100n })` removed the limit. After a deploy had renamed `blocked`, a page with the earlier types admitted a blocked buyer.

**Cause.** The generator took "nothing is required" for "no parameters". The decoder checked the fields that a result has, and not those that it should have.

**Fix.** Both go by the declared properties. Arguments that are all optional default to none. A result that lacks a field, or has an unknown variant, is an `UnreadableResult`, as in Java.

**Test.** `TypeScriptClientTest`, in `cluster.test.ts` and `retries.test.ts`.

**Cost.** None.
