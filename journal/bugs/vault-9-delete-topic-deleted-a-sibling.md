# `delete-topic` deleted a sibling

**Found by** an independent test of the operator's tools, `vault-9`.

**How it showed.** One backup was restored into `live`, and later into `audit`. `delete-topic live --topic audit` advised `--discard`, and then deleted 50 acknowledged requests.

**Cause.** It checked only for a common founder and a later restore. For the same reason it deleted a cluster that had served beside its copy, once that copy had been restored again.

**Fix.** Each restore leaves a gap in the timeline, which later ones hand on. Requests are given up only if the new cluster has the old one's gap, and the old one has not served since the next. So no format changed, and earlier restores are covered.

**Test.** `SupersededLogTest`, and `test_delete_topic_spares_a_topic_that_the_new_one_was_not_restored_from`.

**Cost.** A cluster that is restored to before its source's own first request counts as a sibling.
