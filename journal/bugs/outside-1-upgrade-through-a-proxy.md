# An upgrade to HTTP/2 tunnelled through a proxy

**Found by** an independent test against outside systems, `outside-1`.

**How it showed.** Behind nginx with the usual lines for WebSockets, `curl --http2` reached an admin route that nginx never saw.

**Cause.** Only the `Upgrade` header was looked at.

**Fix.** `Connection` must name `Upgrade` and `HTTP2-Settings`, as RFC 7540 says, and the request must have none of the headers that proxies add. The same list now decides whether a request is local.

**Still open:** a proxy that passes on the client's own `Connection` and adds no such header cannot be told from a client. Only never upgrading would close that. It was not done, since the manual promises the upgrade and the Java client has no other way to HTTP/2 in the clear.

**Tests.** `ProxiedRequestsTest`.

**Cost.** Nothing.
