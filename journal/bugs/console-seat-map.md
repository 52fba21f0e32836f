# The seat map showed wrong owners, was "Live" when it was not, and hung in three tabs

An independent test of the pages in Chromium found these. It left no scripts.

| how it showed | cause | fix |
| --- | --- | --- |
| two buyers saw one seat as "Yours", and after a reload one's own were "Taken" | the tab remembered what it had bought | `SeatMaps.forBuyer` reads the seats and their owners together |
| a reload during a purchase gave no notice, so the buyer bought again | the ID lived in memory | the tab stores the purchase until its reply, and sends it again under the same ID |
| "Buying…" for ever with three tabs | six watches took the six connections of HTTP/1.1 | the page polls, and holds no connection |
| "Live" for 14 s after a kill, "Reconnecting…" after a revocation, and "Connecting…" for ever before the event existed | a watch notices silence after 15 s, and nothing restarted one that had ended | the page is live only while its last read succeeded and the next is under 2 s old. It shows any error, and goes on reading |

Not chosen: one watch for each tab only moves the limit to six tabs, and closing those of hidden tabs does not help windows. Browsers speak HTTP/2 only with a certificate. Storing each seat's buyer would change the checkout and its stored state.

**Test.** `SeatMapTest`.

**Costs.** A sale shows after up to half a second, and not a tenth. Each tab reads up to 500 orders twice a second, and tabs share no read. That suits an example, but a shop with many visitors would watch `Section.seatMap` over HTTP/2.
