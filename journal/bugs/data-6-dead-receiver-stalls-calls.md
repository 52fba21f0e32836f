# data-6 and hostile-7: a dead receiver stalled every call

**How it showed.** One mailer had 30,000 pending effects, and their receiver refused connections. Calls to an unrelated counter then waited for seconds each.

**Cause.** An operator may answer an effect by hand, so each retry first checked that its effect was still pending. It did so by decoding the whole sender, on the engine's thread.
A round of retries was quadratic.

**Fix.** The index of pending work tells `EffectDeliveries` when a sender is written. The next retry decodes it once, and that settles all of its deliveries. A sender that has not changed is not decoded.

**Test.** `EffectDeliveriesTest` counts the decodings.
