# Parts, and the driver's tunnel

[Page 670](670-the-wait-outside-the-engine.md) let each part of a streamed answer leave at once, unless its worker had many posts open. Among 128 workers none has many, so every commit sent a part of every post.
The one driver then sent and got 44,000 packets a second at 200,000 sales, against 20,000 before. At the peak its tunnel was 95% busy, the origins' queues were empty, and the cluster sold 233,000.

A post that is over 60 ms old now leaves half of the excess between its parts, and at most 100 ms. The first part and the last still leave at once. In the next run the driver had 25,000 packets a second at 200,000, and the median was 61 ms.

That did not free the peak: the tunnel was 97% busy again at 313,000, since it also pays for each byte. A higher peak on these machines can be shown only with several drivers, which we did not try.
