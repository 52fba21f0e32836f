# Stolen time, and the opening at full size

## The questions

This machine loses no time to other tenants, and cannot hold scale 1. So sixteen real ones must answer these:

1. Does the rehearsal end before the opening, now that it no longer waits 45 s after the loading?
2. Is the steady p99 set by the few machines that lose most time? If they are made to rest, how far does it fall?
3. If the hot event's worker dies once, in the opening's fifth second, how long is the longest wait?
