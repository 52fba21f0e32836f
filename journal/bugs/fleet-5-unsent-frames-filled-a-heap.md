# Frames for unreachable standbys filled a heap

**Found by** an independent test of many workers, `fleet-5`.

**How it showed.** One of 30 workers was cut off from four of its standbys, and ran out of memory after 80 s.

**Cause.** Each link kept up to a quarter of the heap while it tried to connect, and every new frame renewed its patience.

**Fix.** A frame is dropped once it has waited four times `silenceMillis`, and the standby reads that delta from the log. All links of a port share one budget, and past it the link that holds the most loses its frames.

**Tests.** Two cases of `PeerTransportTest`.

**Cost.** Nothing.
