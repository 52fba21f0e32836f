# `cluster start` ignored a new token

**Found by** an independent test of the guards, `guards-6`.

**How it showed.** The leaked token went on working, and the new one got a 401.

**Cause.** A variable was read only if no secret was kept.

**Fix.** A variable that differs from the kept secret is refused. Taking it was rejected, since the workers would then disagree.

**Tests.** `KeptSettingsTest.aStartWithAnotherSecretIsRefused`.

**Cost.** Nothing.
