# An ID with a space at its end ran twice, and a respelt decimal got a 409

**Found by** independent tests of the clients, `clients-16` and `callers-7`.

**How it showed.** The ID `"order-17 "` took effect in a batch, and again in a header. A retry of `12.50` as `12.5`, which is how JavaScript writes it, was told to use another ID.

**Cause.** HTTP/1.1 strips the spaces around a header's value. A call's identity kept each decimal's scale.

**Fix.** A new call under a padded ID is rejected. The ID is looked up first, so one that an earlier release took still gets its reply. Trimming was rejected: the retry of such a stored call would have run again.
Under compiler version 2, a call with a decimal has a flag, and its identity drops trailing zeros. The workflow still sees the scale that was first sent.

**Test.** `RetriesTest`.

**Cost.** A program that pads its IDs must trim them. A call with a decimal is copied once for its identity.
