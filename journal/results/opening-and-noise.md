# The opening and noise, before any work on them

A quiet rented host with 32 AMD EPYC cores and 128 GB ran ten workers, three log nodes and the driver. One driver timed 0.3.1 (5fcdb458) and a development build of 0.4.0 in turn. Every audit passed.
[The decisions](../455-measuring-the-opening.md) say how the figures are made.

## The opening

```sh
bin/baton bench --baton VERSION --workers 10 --scale 0.05 --bulk 100 --opening --rate 213000,213000,213000,213000,213000 \
  --seconds 60,18 --fault none,noise:log@5,noise:leader@5,noise:hot@5,noise:worker@5
```

"New" is 5830a35d, which differs from 0.3.1 on this path by little more than names. These are all five runs, in their order, each 120 s after the start. There was no time for a sixth, nor for an opening after a deploy.
Other tenants kept the host's cores waiting for 186 and 452 core-seconds in the first two, and for 15 to 24 in the others.

| run | seed | keeps up from second | sold a second in the first five | p99 of the minute, ms | worst p99 from the tenth second | overtaken by, ms | retries | µs a sale |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.1, 1 | 250070626294644 | 15 | 36,219 | 8,061 | 8,192 | 4,519 | 2,950,402 | 117.5 |
| new, 1 | 107206841863966 | 16 | 38,752 | 6,980 | 7,242 | 4,235 | 3,607,038 | 114.5 |
| 0.3.1, 2 | 102238385811889 | 18 | 37,736 | 8,159 | 8,290 | 4,168 | 4,267,038 | 120.1 |
| new, 2 | 165698368847226 | 17 | 36,905 | 7,406 | 7,569 | 4,377 | 4,373,346 | 115.9 |
| 0.3.1, 3 | 222786765535871 | 18 | 23,024 | 10,355 | 10,420 | 6,681 | 7,073,578 | 120.4 |
| the target | | 3 | | 500 | 100 | | | |

The backlog lasted 30 to 47 s. Thousands sold in each second, and the p50 and p99 of its arrivals in ms:

```text
0.3.1, 1
sold 1 13 38 53 76 82 100 88 145 115 127 155 122 133 220 218 193 235 219 228 229 240 236 252 247 275 287 252 209 263 243 276 243 256 265 289 212 271 264 286 261 221 309 253 233 275 196 214 196 206 188 198 208 195 197 211 206 198 205 200
p50 3883 4080 5440 6423 6914 7406 7799 7733 7668 7602 7537 7537 7471 7307 7078 6947 6783 6521 6324 6095 5767 5571 5276 5243 5014 4817 4653 4424 4194 3965 3719 3457 3228 3080 2851 2540 2343 2032 1892 1589 1450 1180 934 635 485 188 176 95 104 95 106 104 94 113 108 108 82 73 74 81
p99 9241 8520 7602 7438 7832 8323 8323 8454 8323 8192 8061 7995 7799 7701 7537 7471 7209 6980 6750 6455 6193 6095 5767 5734 5472 5440 5177 4915 4620 4358 4096 3867 3686 3490 3244 2998 2720 2376 2294 1901 1827 1622 1401 938 696 381 332 194 168 164 180 199 186 175 197 205 148 120 154 134
new, 1
sold 3 16 33 56 86 87 120 124 151 174 152 160 177 164 162 206 218 259 276 271 274 302 317 286 266 320 294 289 350 375 223 210 200 200 201 196 204 202 193 201 197 207 199 199 209 198 203 195 191 216 191 201 208 202 200 197 201 204 200 202
p50 3932 3998 4719 5538 5866 6095 6324 6554 6619 6685 6488 6357 6029 5767 5505 5210 4915 4620 4293 3916 3605 3310 2982 2638 2343 2048 1663 1221 864 340 89 77 71 70 70 68 78 74 81 74 72 75 70 66 72 66 68 66 72 65 70 76 79 80 67 64 64 68 75 72
p99 8847 7930 6980 6423 6685 6881 7078 7176 7373 7242 7078 6914 6488 6292 5964 5669 5276 5079 4686 4325 3981 3719 3359 3195 2703 2425 2040 1548 1237 733 199 128 134 129 106 136 136 118 120 133 134 125 126 125 118 108 133 109 138 121 108 132 131 152 120 111 116 121 130 130
0.3.1, 2
sold 2 21 30 58 78 93 89 92 117 135 136 152 148 126 159 179 161 252 222 272 278 241 306 295 259 294 247 305 272 294 249 287 277 280 302 300 290 307 192 212 201 186 202 203 196 213 203 194 198 205 204 200 203 202 190 207 193 204 207 200
p50 4194 4031 4817 6095 6849 7275 7668 7832 7995 7930 7832 7701 7504 7176 6980 6717 6390 6128 5800 5505 5177 4981 4719 4391 4080 3834 3539 3260 3031 2753 2441 2130 1810 1548 1221 897 528 115 89 75 84 87 87 92 96 90 75 71 75 73 70 76 68 65 71 70 78 69 66 68
p99 9765 8913 7897 7143 7307 7766 8028 8192 8520 8290 8127 8094 7864 7537 7209 6947 6816 6357 5997 5767 5374 5308 5014 4620 4391 4227 3850 3637 3359 3097 2753 2376 2081 1819 1524 1196 791 264 172 139 136 156 139 159 177 161 129 110 133 112 121 143 117 113 121 136 139 115 123 114
new, 2
sold 4 20 32 57 71 80 114 110 161 163 174 142 151 137 165 183 237 237 257 289 233 311 292 318 300 288 305 298 319 288 343 301 227 202 198 194 197 200 212 194 208 201 195 205 192 201 209 199 201 197 186 205 213 200 172 209 214 209 200 200
p50 3965 4489 4653 5636 6095 6324 6717 7078 7209 7078 6881 6750 6521 6292 6062 5866 5505 5079 4784 4424 4047 3752 3473 3113 2818 2458 2089 1729 1384 1028 635 157 70 65 70 73 70 71 68 66 65 68 69 68 70 67 71 71 70 67 77 88 94 110 108 117 89 89 96 97
p99 9175 8356 7471 6488 6554 6914 7242 7537 7766 7569 7406 7275 7078 6816 6586 6259 5800 5571 5112 4719 4489 4031 3768 3408 3047 2753 2425 2081 1614 1278 913 436 140 116 117 113 114 119 121 109 114 120 108 115 119 120 115 115 114 110 173 172 238 223 213 183 156 192 220 215
0.3.1, 3
sold 3 11 27 30 44 47 57 71 87 90 130 89 99 123 155 179 160 212 200 244 195 278 268 266 257 252 309 305 255 321 316 270 286 330 308 306 340 339 310 350 281 206 204 198 201 200 202 201 199 195 199 207 202 196 196 194 211 206 199 197
p50 5669 6193 6554 8356 9306 9830 9962 10027 9962 9962 9765 9634 9437 9241 8978 8716 8520 8258 7930 7668 7275 6980 6685 6357 6062 5702 5440 5145 4751 4391 3998 3654 3310 2933 2523 2114 1712 1360 954 473 113 68 68 65 70 68 74 70 69 77 72 71 67 71 78 73 78 64 73 69
p99 14221 13173 12714 12059 11272 10551 10486 10420 10420 10420 10289 10093 9896 9634 9241 9110 8847 8454 8258 7930 7668 7504 7078 6750 6390 5931 5669 5440 5112 4719 4358 3965 3637 3310 2884 2474 1974 1688 1278 909 252 149 128 128 131 118 112 117 115 119 114 118 111 122 128 129 159 114 111 129
```

## Noise

Four runs of 18 s followed each opening, at about 200,000 sales a second, with 13 s of noise in each. Each cell has the p99 in ms before the noise, from its third second, and from its tenth.
The driver did not yet let the cluster settle between them, so a p99 "before" may be raised by the noise of the column to its left. Compare with the 110 to 140 ms of a settled cluster. No worker was dismissed.

| run | a log node | the leader | the hot host | another worker |
| --- | --- | --- | --- | --- |
| 0.3.1, 1 | 205, 1,004, 987 | 260, 1,327, 1,237 | 377, 1,122, 1,180 | 465, 774, 418 |
| new, 1 | 142, 733, 803 | 416, 2,097, 2,195 | 260, 3,736, 3,981 | 565, 3,064, 3,195 |
| 0.3.1, 2 | 117, 299, 276 | 117, 897, 1,147 | 289, 881, 901 | 109, 473, 479 |
| new, 2 | 216, 549, 387 | 132, 1,049, 1,044 | 107, 909, 1,114 | 326, 473, 459 |
| 0.3.1, 3 | 109, 245, 257 | 119, 1,335, 930 | 110, 1,155, 721 | 108, 557, 498 |
| the longest wait, 0.3.1 | 338 to 1,327 | 1,393 to 1,827 | 1,130 to 1,450 | 676 to 1,090 |
| the longest wait, new | 676 and 885 | 1,860 and 3,211 | 1,376 and 5,177 | 705 and 4,456 |
| the longest gap in answers, s | 0.20 to 0.53 | 0.18 to 0.48 | 0.18 to 0.39 | 0.19 to 0.35 |

The worst noise runs are those of "new, 1", whose host was the most disturbed. So short a noise stopped its victims for 24 to 38% of the time.

The manual's chart of the opening was redrawn from the rounded figures of "0.3.1, 3", and so lacks the hot sales.

## The steady rate, the peak and a lone checkout

```sh
bin/baton bench --baton VERSION --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 30 \
  --rate 213000,450000,213000,100 --seconds 8,15,15,5
```

Here "new" is b904adeb, which has most of the fixes of 0.4.0. These are all six runs, in their order, on another such host. Latencies are the hot p50 and p99 in ms, and µs are for each sale.

| run | seed | 213,000, first | 450,000: sold a second | 213,000, again | 100: hot; cold |
| --- | --- | --- | --- | --- | --- |
| 0.3.1 | 58093268220850 | 72, 140; 99.3 µs | 316,758; 74.0 µs | 65, 101; 83.1 µs | 8.8, 21; 11.1, 24 |
| new | 24915550137509 | 78, 142; 99.8 µs | 335,927; 71.0 µs | 69, 106; 85.2 µs | 8.6, 21; 10.6, 22 |
| 0.3.1 | 245175096699331 | 66, 110; 93.7 µs | 372,052; 63.2 µs | 59, 91; 77.4 µs | 7.6, 17; 10.0, 20 |
| new | 144665049342147 | 75, 186; 95.5 µs | 342,270; 70.1 µs | 65, 122; 82.1 µs | 8.1, 21; 10.2, 22 |
| 0.3.1 | 126058215188220 | 65, 113; 89.9 µs | 355,654; 67.1 µs | 59, 101; 78.5 µs | 8.5, 39; 9.3, 31 |
| new | 187419563298609 | 68, 150; 90.1 µs | 354,414; 66.2 µs | 61, 99; 80.0 µs | 8.6, 30; 10.2, 23 |

The new median peak is 0.96 of the old, within the old range. At the steady rate the new build was a little worse in all three pairs, by 2 to 6 ms at the median and 1.5 to 4.7 µs. That may be a real cost of a few percent, and its cause was not sought.

## A flood, once

The third run of 0.3.1 went on with 20 s at 213,000 and `flood:1750000@5`. It sold 303,993 a second in the flood, 85% of its peak. Those who were served waited a median of 1.3 s, with a p99 of 4.8 s, and one was overtaken by 4.6 s.
Only 31,900 were refused, after a median of 1.4 s. The p99 was back 3 s after the end.

**The workers did not get the whole flood.** They held the calls instead of refusing them, so the window of `--in-flight 100000` stayed full, and 6.7 million of the 7.7 million added buyers were never sent.

## Not measured

- `mix sell-out:5000000 --workers 10 --rate 500000 --warmup 0.5` was stopped after about 145 s, with its generation and check included, before it had printed anything. So it is not yet shown that the driver offers 500,000 a second. 60,000 requests on `baton dev` ran to their end.
- How much of an opening's first second is the driver's. A trial against `StubWorker` had two cores of an overloaded host, and showed nothing: 11,500 in the first second with the driver's warm-up and 2,200 without, but 0 in one later second.
