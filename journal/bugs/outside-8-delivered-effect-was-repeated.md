# A delivered `Effect<Void>` was repeated for ever

**Found by** an independent test against outside programs, `outside-8`.

**How it showed.** A 200 of 300 KB, or a 204 with a body, counted as a failure, though the effect needs no body. A 429 with a large page lost its `Retry-After`.

**Cause.** A response was judged only once all of its body had come.

**Fix.** The status and the headers count even if the body is lost, and only an answer that needs the body fails. The JDK's client rejects a 204 with a body before it shows the status, so that case is known by the text of its exception; a test guards that.
An overlong page of HTML with a listed status is ignored like a short one. An independent test of this fix found that case, `sweeps-3`.
The first bytes tell such a page. Going by its `Content-Type` was tried, and committed an empty answer for JSON that was labelled as HTML and cut short (`third-1`).

**Tests.** Three cases of `WebhookExchangesTest`, and `test_any_2xx_answers_a_void_effect` in `verification/known-issues`, which was an expected failure.

**Cost.** Nothing.
