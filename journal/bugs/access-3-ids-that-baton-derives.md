# A caller could use up a webhook's or a user's ID

**Found by** an independent test of access, `access-3`, `-4`, `-12` and `-17`, and by reading (K106).

**How it showed.** A page's limited token called a harmless workflow under the ID of a coming webhook, which then got that call's 200 and never ran. A signed text could be cut at another place. Webhooks with a long key or many signatures were refused.

**Cause.** The IDs are public hashes, in the space that clients use. Limits of other headers applied to a webhook's.

**Fix.** `DerivedIds` makes those IDs, and no client may begin a call under their forms. The forms stay, so nothing runs twice at the upgrade. A `webhook-id` that holds a time between full stops is refused.

**Still open.** A user's dated ID cannot be told from any other UUIDv7. Whoever has a call token and knows that ID's 74 random bits before it is sent can use it up. Another form needs a look-up under both, or a logged moment from which it counts.

**Test.** `WebhookRouteTest` and `SignInTest.noTokenCanBeginACallUnderAUsersId`.

**Cost.** An application with signed-in users cannot begin calls under IDs of `user-` and 32 hexadecimal digits.
