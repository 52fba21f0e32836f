# Editing a comparison was refused, for a constant that nobody touched

**Found by** independent tests of the language and from a user's side: `language-6` and `user-9`.

**How it showed.** Replacing the last `== Coupon.NONE` by `equals` was refused, since "the constant is gone". Giving `Money` an `equals` was refused, since parts of `PLANS` had "moved".

**Cause.** A record had a name as a constant, and took a place inside one, only in a version that observed its identity.

**Fix.** Every record has its name and its place in every version. Once its class has had an identity, its constants go on being written by name, so the `==` may come back.
A jar of an earlier compiler runs with its own places, and `CodecTable` translates them for the review and the next version. See [page 320](../320-records-stored-as-copies.md).

**Tests.** `RecordConstantsTest`, of which six failed before.

**Cost.** The first deploy by 0.3.1 renames some parts of constants in the dictionary. Stored state has only their numbers, and does not change.
