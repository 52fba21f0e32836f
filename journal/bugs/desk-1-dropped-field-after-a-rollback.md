# A purge missed a dropped value after a rollback

**Found by** an independent test of the operator's procedures, `desk-1`.

**How it showed.** A deploy dropped a field that a pending effect held, and was rolled back. `baton purge` then succeeded, and the value stayed in the effect's body.

**Cause.** The body was compared with its effect by counting members of the dropped name. The rollback brought the name back, with no value.

**Fix.** The values under those names are compared.

**Tests.** `aPendingEffectsBodyShowsItsDroppedComponent`.

**Cost.** Nothing.
