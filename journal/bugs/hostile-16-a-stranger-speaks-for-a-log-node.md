# A stranger spoke for a log node that was down

**How it showed.** hostile-16: with `--peer-cert` everywhere, a process listened on the status port of a node that was down, and claimed to be far ahead. A restarting node then waited for ever.

**Cause.** Nothing authenticated that port, and a starting node kept the furthest position that it had heard first.

**Fix.** With `--peer-cert`, a caller may begin a TLS handshake after the plain status, and gets it again. Whatever decides about votes or leaders uses only that one.
And the position that a node waits for comes down if no node has it any more.

**Test.** `SecureLogTest.aStrangerCannotSpeakForANodeThatIsDown`, and `RejoinCheckTest.nobodyWaitsForAPositionThatNoNodeHasAnyMore`.

**Cost.** Such a node cannot start beside nodes of 0.2.0, since a stranger could claim to be one.
