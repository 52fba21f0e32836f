# An exception with its own `getMessage` was no longer caught

**Found by** an independent test of the clients, `shops-5`. 0.3.0 does not have it.

**How it showed.** The Java client threw `Aborted`, which passed the caller's `catch (SoldOut e)`.

**Cause.** [An earlier fix](callers-2-more-results-that-the-client-changed.md) rebuilt no class that overrides `getMessage` or `getCause`, since some would add their prefix twice, or cast the cause.

**Fix.** `Aborted` rebuilds the exception, and keeps it if its message is the reply's and its `getCause` does not throw. It first takes off what the class puts around its message.

**Test.** `ClientJsonTest.anExceptionThatMakesItsMessageIsRebuiltIfThatComesOutAlike` failed before.
