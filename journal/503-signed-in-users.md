# Signed-in users

**This is not in the product yet.** [The patch](prototypes/signed-in-users.patch) has the worker, the compiler, the testkit and the manual's section. What it lacks is listed at the end.

```sh
git apply journal/prototypes/signed-in-users.patch
mvn -pl runtime/server,sdk/testkit -am test -Dtest='SignInTest,CallerTest'
```

## The problem

Any holder of a call token can spend any wallet, and a page shows its token to every visitor. A marketplace that was built from the manual needed a gateway of 127 lines, which checked a JWT, passed the customer by hand, prefixed request IDs and guarded runs and watches.

## The design

A worker with `--oidc-issuer` and `--oidc-audience` takes the issuer's token as a bearer token. Its holder may call only what is marked `@Workflow(signedIn = true)`, where `Request.caller()` gives the subject and the claims.

| question | options | choice, and why |
| --- | --- | --- |
| Where is the caller logged? | A new field of a submission. Or the end of the call's bytes | The bytes (`CallerBytes`). The log, packets, replays, shared reads and watches all pass those on, so none of them changes. Only a jar with a marked workflow can have such a call |
| What makes a retry the same call? | All claims. Or the subject | The subject, since a retry may carry a newer token |
| How does it follow a request? | In every continuation. Or only in those of marked workflows | Only those, so other workflows send the same bytes as before |
| What is a `Caller` in compiled code? | A view of the running request, as `Request.random()` is. Or a value | A value. A stored view would name whoever read it next |
| How are users' IDs kept apart? | A prefix. Or a hash of the subject and the ID | The hash. A dated ID must stay a UUID to expire, so it keeps its date and gets 74 bits of the hash. Replies name the client's own ID |
| Whose is a run? | A stored owner. Or its key | Its key. The route hashes the key as it does an ID, so a user can name only runs that have their `Request.id()` as key. Nothing is stored |
| What may a user do otherwise? | A check in each route. Or a limited token's rights | Those rights, for the marked workflows. A route that nobody thought of then refuses users as it does limited tokens |
| Who fetches the keys? | Nimbus's remote source. Or a thread of ours | Ours, since Nimbus's blocks the network thread at an unknown key. Such a token gets a 503, and the keys are read again at most every two seconds. Nimbus does all parsing and checking |

## What was run

- `SignInTest`: nine kinds of wrong token, unmarked workflows, separate IDs, a retry with a newer token, a rotated key and an issuer that is down. It uses the real HTTP server, with a stand-in for the engine.
- `CallerTest`: plain and compiled, across hops, stored in an entity, and absent in the next request.
- Once by hand, three real workers with an RS256 issuer: calls, a batch, look-ups, a conflict, another user's run, and a watch that ended with its token. Then the issuer was stopped and a worker killed. The replay ran without the issuer, a retry got its first reply, and a new user was admitted.

The rest of the tests were not run on it, no rate was measured, and nobody else has read it.

## What failed

The compiler took any `true` in a `@Workflow` for `readOnly`, so it refused every marked workflow that wrote. The patch mends that.

## What is left

1. **Kestrel and its seat map** do not use it. The page needs a sign-in by redirect, and its test an issuer that offers one.
2. **The clients take a fixed token,** so a call that outlasts one cannot be retried. Each needs a supplier of tokens.
3. **Keys are only in memory.** A worker that starts while the issuer is down admits no user. They should be kept in its folder, or in the log.
4. **`--oidc-issuer` needs a call token,** also under `baton dev`, which was not tried. The testkit's server knows no users.
5. **Operators see only the hashed ID.** A command should derive it from a subject and an ID.
6. **The compiler's checks of `Request`** in static initialisers and conditions do not see `caller()`, which is replaced before they run. The run-time checks apply, but have no test.
7. **A worker that has missed a deploy** answers 403 for a newly marked workflow, where it should first look whether its code is current.
8. **Claims are personal data in the log,** so `baton purge` and the feed need a look, and so do OpenAPI, the list of promises, the simulators and the promise check.
