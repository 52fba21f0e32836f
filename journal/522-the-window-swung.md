# The admission window swung

## The problem

Overloaded, a cluster's seconds alternated, as in 307, 227, 374, 284, 339 and 254 thousand sales. We suspected the collector and the snapshots, and neither matched the dips.
The sum of the origins' windows did: it swung between 40,000 and 95,000, with a period of two seconds.

[The window](193-admission-by-time.md) is what the finished requests' rate gets through in 200 ms. Three requests in ten queue at one host. While that queue grows, mostly the other seven finish, so the rate seems high. While it drains, the rate seems low.

## The choice

Once more than one request in a hundred is late, the limit moves from the count under way by only the cube root of what the rate asks for. A limit that is four times too wide still falls at once.
