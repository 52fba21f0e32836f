# Signed-in users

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
| What may a user do otherwise? | A limited token's rights. Or an access level that each route must ask for | The level. The rights came from the worker's code when the head arrived, so a worker that had missed a deploy said 403, and a retry after a deploy that took a mark away lost its first reply |
| What is an unmarked workflow to a user? | A 403. Or unknown | Unknown, a 404. That refusal is already doubted across deploys, and it does not show what else exists |
| Where do keys wait for a restart? | In the log. Or in the worker's folder | The folder. The log would need a protocol, and would serve only a worker with an empty folder while the issuer is down. That one gives a 503, and clients go on to another |
| When does a remembered token lapse? | With any change of the issuer's keys. Or with its own key | Its own key. Otherwise each rotation verified every open watch's token again, on one thread |
| Who fetches the keys? | Nimbus's remote source. Or a thread of ours | Ours, since Nimbus's blocks the network thread at an unknown key. Such a token gets a 503, and the keys are read again at most every two seconds. Nimbus does all parsing and checking |

## What a second reading found

- The compiler took any `true` in a `@Workflow` for `readOnly`, so it refused every marked workflow that wrote.
- Its checks of `Request` in static initialisers and in conditions did not see `caller()`, which is replaced before they run.
- A token of another issuer got a 503 for its unknown key, and so was retried for a minute. It now gets a 401.
- The origin predicts a request's keys from the texts of its call. The subject was not among them, although it is the usual key of the buyer. So every such call was scouted.
- Each call decoded its token and compared it with every call token twice. A remembered token now costs one look-up.

## The rate

A signature costs more than a call, so a worker remembers up to 64 MB of verified tokens. `java journal/prototypes/SignedInRate.java 10000 16 5` sends single calls of 10,000 users with RS256 tokens to `baton dev`, and the same calls with a call token, in turn.
On two cores of a busy host, which the sender shared:

| round | call token | signed in |
| --- | --- | --- |
| 1 | 33,100 a second, 46 µs of the worker's CPU each | 39,000, 37 µs |
| 2 | 32,800, 36 µs | 37,600, 39 µs |
| 3 | 35,800, 41 µs | 34,400, 43 µs |

So they differ by less than the noise. The first five seconds, in which each token was verified by cold code, had 62% of the other rate. More users than fit, some 60,000 on one worker, were not timed.

## Limits

- Whoever holds a call token, even a limited one, can compute a user's stored ID and use it up, as they can any other ID that they can guess. The clients' random IDs cannot be guessed.
- One user can hold as many connections and watches as any client. A proxy must limit that.
- Watches of two users never share a read, since each call has its caller.
