# Members waited too long for a roster that was lost

**Found by** the long run of `FaultCampaignTest`, at seed 366 of `bin/baton simulate faults --lasting`.

**How it showed.** Only 56 of 120 look-ups were answered. The leader of three workers could send no large frame on its first port, and `silenceMillis` was 3,000.

**Cause.** The leader committed a roster, could not deliver it, and stepped down. The claims of the other two lost to that generation. They then waited for it as long as for a claim that a failed log node holds up, which is three timeouts, or 22.5 s.

**Fix.** A member whose claim loses, and which sees the winner's roster in the log, waits for one more timeout at most (b502053b). The seed's trace is the same until the claims lose at 35.3 s. The cluster then serves at 42.9 s instead of 53.0 s.

**Test.** `FaultCampaignTest.theHealthyWorkersServeWhileAFaultLasts` with `-Dbaton.long=true`, unchanged. Another 453 seeds of the two faults of the first port passed too.

**Cost.** A member whose roster comes later than that has to join again. No format changes.
