# A job with long replies could not resume

**Found by** an independent test under load, `stress-3`.

**How it showed.** `POST /v1/requests` gave 503 at every try for 10,000 IDs whose replies had 8 kB, so `baton each` could not resume.

**Cause.** The worker held each whole reply to give one bit, and dropped those past its room for replies.

**Fix.** Such a look-up says that it wants no body, and the worker drops each as it arrives. The bodies still cross the network, which spares a new packet.

**Tests.** `AdmissionQueueTest.lookUpsThatWantNoBodiesAreAllAnsweredHoweverLongTheReplies`.

**Cost.** Nothing.
