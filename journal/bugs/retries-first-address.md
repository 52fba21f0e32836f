# The Java client used only the first address of a name

**Found by** a review of the clients. The manual gave it as a limit.

**How it showed.** With one name for several workers, every call ended `InDoubt` while the worker at the first address was down.

**Cause.** The JDK's HTTP client connects to the first address, and has no setting for another.

**Fix.** After a failed attempt, `NameRoutes` gives it the next address as a proxy. For TLS that is a `Tunnel` on loopback. Calls, watches and waits for runs share the choice.
An address in the URL would have been shorter. But the `Host` header cannot be set, so a shared proxy could have passed the token and the call to another site.

**Test.** `NameRoutesTest`.

**Cost.** Nothing while the first address serves. At another, plain HTTP stays at version 1.1, and TLS takes a listening port on loopback and two threads for each connection. The commands are unchanged.
