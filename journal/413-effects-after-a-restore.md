# 413. No default key can outlast a restore

**The problem.** A restored cluster runs timers and retried requests anew. What they send has a new ID, so a provider that acts once for each ID may pay twice.
[An effect's own key](175-keys-and-answers-of-effects.md) avoids that. Could a default key do so too?

**It cannot.** Take a backup, after which a customer buys a seat for 50, and the cluster is lost. Its restore then gets a request that sends `Charge(ann, 50)`.

| history | what the provider must do |
| --- | --- |
| The request repeats the lost purchase, under a new ID, since the customer found no ticket | nothing |
| The request is a second purchase | charge again |

The backup and the request are the same in both, so any key that Baton computes is the same too. One of the two is then wrong.
A key from the sender and the body, or from a counter in the sender, drops the second charge silently. The present ID repeats the first, which the provider's records at least show.

A key from the request's ID would cover a true retry, but not safely. The retry runs on older state, and its first effect may then be another one, with the old one's key. The provider would give the old answer for it.

**What holds.** An effect that was pending in the backup keeps its ID. A restored cluster sends nothing until it is started with `--effect`.
