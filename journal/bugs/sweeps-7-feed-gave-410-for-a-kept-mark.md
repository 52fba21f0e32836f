# The feed gave a 410 for a mark that it kept

**Found by** an independent test of the fixes, `sweeps-7`.

**How it showed.** With `keepFeedSeconds=48`, one reader in some hundreds that resumed from 46 s ago was told to start again from an export.

**Cause.** The search for a mark strides past it, as far as the oldest snapshot. A trim of that one during the search was taken for a trim of the mark.

**Fix.** Such a search gets a 503, and the retry is judged by a fresh head.

**Tests.** `OvertakenFeedTest`.

**Cost.** Nothing.
