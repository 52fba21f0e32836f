# Each machine's time, on sixteen machines, at 735f192b

[Journal 510](../../510-where-the-time-goes-on-sixteen-machines.md#after-the-first-changes) has the method and the findings. `w11` rested for most of the time, and `w10` led.

## The opening, from its tenth second

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 13 19 0 13 55 | 1.24 | sender 1.18, GC 0.03, G1 0.02, C2 0.00 | 0 | 0.0 | 23 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 6 16 3 2 73 | 0.51 | data 0.25, ReplicaFetcherT 0.14, C2 0.03, status 0.02 | 0 | 0.0 | 21 | 55 | 20 | 0 | 0 0 0 0 0 0 |
| log1 | 8 20 4 27 40 | 0.71 | data 0.31, ReplicaFetcherT 0.20, C2 0.06, status 0.02 | 0 | 0.0 | 21 | 50 | 36 | 0 | 0 0 0 0 0 0 |
| log2 | 8 20 4 1 68 | 0.61 | data 0.36, ReplicaFetcherT 0.11, C2 0.04, status 0.02 | 0 | 0.0 | 40 | 55 | 22 | 0 | 0 0 0 0 0 0 |
| w04 | 21 20 1 6 52 | 0.98 | engine 0.35, host 0.24, job 0.18, http 0.12 | 6 | 0.1 | 22 | 7 | 7 | 11,923 | 2 33 0 8 3 11 |
| w05 | 19 17 1 1 62 | 0.84 | engine 0.30, host 0.23, job 0.15, http 0.10 | 2 | 0.1 | 22 | 7 | 5 | 13,570 | 2 33 0 7 2 11 |
| w06 | 22 20 1 6 52 | 0.98 | engine 0.35, host 0.26, job 0.17, http 0.12 | 5 | 0.2 | 22 | 7 | 8 | 12,876 | 2 33 0 8 3 11 |
| w07 | 26 21 1 2 50 | 1.15 | engine 0.42, host 0.28, job 0.20, http 0.14 | 6 | 0.2 | 21 | 7 | 6 | 11,727 | 2 33 0 9 3 11 |
| w08 | 21 18 1 1 59 | 0.93 | engine 0.31, host 0.23, job 0.15, http 0.10 | 3 | 0.1 | 21 | 7 | 5 | 12,734 | 2 33 0 7 2 11 |
| w09 | 20 20 1 4 56 | 0.88 | engine 0.31, host 0.23, job 0.16, http 0.11 | 4 | 0.1 | 21 | 7 | 6 | 12,173 | 2 33 0 8 2 11 |
| w10 | 19 24 1 7 49 | 0.89 | engine 0.38, job 0.26, http 0.10, C2 0.08 | 8 | 0.1 | 48 | 7 | 8 | 0 | 2 34 0 0 0 9 |
| w11 | 6 9 1 24 59 | 0.39 | job 0.15, engine 0.10, C2 0.04, http 0.03 | 10 | 0.1 | 0 | 6 | 10 | 0 | 0 0 0 0 0 0 |
| w12 | 28 23 1 2 47 | 1.23 | engine 0.42, host 0.34, job 0.22, http 0.14 | 9 | 0.2 | 22 | 7 | 7 | 13,596 | 2 33 0 9 4 11 |
| w13 | 22 23 1 6 49 | 1.00 | engine 0.38, host 0.21, job 0.19, http 0.12 | 8 | 0.1 | 19 | 7 | 7 | 8,147 | 2 33 0 8 3 11 |
| w14 | 25 24 1 12 38 | 1.20 | engine 0.45, host 0.25, job 0.22, http 0.15 | 15 | 0.2 | 20 | 7 | 10 | 8,821 | 2 35 1 12 5 11 |
| w15 | 22 21 1 15 41 | 1.07 | engine 0.40, host 0.22, job 0.20, http 0.13 | 12 | 0.2 | 20 | 7 | 10 | 8,566 | 2 36 1 13 5 11 |
| w16 | 23 20 1 2 54 | 1.02 | engine 0.37, host 0.25, job 0.18, http 0.12 | 4 | 0.1 | 21 | 7 | 6 | 11,503 | 2 33 0 8 2 11 |
| w17 | 34 21 1 11 34 | 1.53 | host 0.49, engine 0.34, encoder 0.31, job 0.17 | 18 | 0.4 | 47 | 7 | 9 | 63,873 | 2 33 3 12 10 12 |
| w18 | 20 19 1 5 56 | 0.89 | engine 0.32, host 0.22, job 0.16, http 0.11 | 4 | 0.1 | 22 | 7 | 6 | 12,087 | 2 33 0 8 2 11 |
| w19 | 22 22 1 9 47 | 1.02 | engine 0.36, host 0.26, job 0.19, http 0.12 | 9 | 0.1 | 21 | 7 | 8 | 11,322 | 2 34 1 10 4 11 |

## The next 40 s

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 13 19 0 7 60 | 1.35 | sender 1.19, GC 0.10, C2 0.03, G1 0.02 | 0 | 0.0 | 26 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 6 16 3 3 73 | 0.48 | data 0.22, ReplicaFetcherT 0.13, C2 0.04, status 0.02 | 0 | 0.0 | 19 | 49 | 18 | 0 | 0 0 0 0 0 0 |
| log1 | 6 18 3 31 41 | 0.60 | data 0.24, ReplicaFetcherT 0.17, C2 0.03, kafka 0.02 | 0 | 0.0 | 19 | 45 | 33 | 0 | 0 0 0 0 0 0 |
| log2 | 8 19 3 3 67 | 0.61 | data 0.34, ReplicaFetcherT 0.10, C2 0.06, status 0.02 | 0 | 0.0 | 35 | 49 | 20 | 0 | 0 0 0 0 0 0 |
| w04 | 26 21 0 19 34 | 1.28 | engine 0.37, host 0.23, sampler 0.22, job 0.16 | 19 | 0.9 | 25 | 5 | 6 | 11,833 | 1087 187 3 23 12 21 |
| w05 | 25 19 0 7 48 | 1.12 | engine 0.33, host 0.20, sampler 0.19, job 0.14 | 9 | 0.7 | 23 | 6 | 5 | 11,027 | 907 191 2 13 4 22 |
| w06 | 26 19 0 5 49 | 1.13 | engine 0.35, host 0.23, sampler 0.18, job 0.15 | 8 | 0.7 | 24 | 6 | 5 | 11,820 | 648 185 2 13 4 22 |
| w07 | 30 21 0 1 48 | 1.28 | engine 0.42, host 0.24, sampler 0.21, job 0.17 | 10 | 0.6 | 23 | 6 | 4 | 10,729 | 619 191 2 13 4 21 |
| w08 | 29 19 0 3 49 | 1.24 | engine 0.35, host 0.23, sampler 0.18, C2 0.15 | 10 | 0.5 | 23 | 6 | 4 | 11,505 | 798 191 2 13 4 21 |
| w09 | 22 19 0 22 37 | 1.12 | engine 0.34, host 0.20, sampler 0.17, job 0.16 | 19 | 0.5 | 22 | 5 | 8 | 9,615 | 515 184 6 33 20 18 |
| w10 | 24 23 1 15 37 | 1.15 | engine 0.42, job 0.23, sampler 0.21, http 0.11 | 16 | 0.7 | 50 | 6 | 7 | 0 | 604 187 0 0 0 16 |
| w11 | 15 11 1 23 50 | 0.85 | sampler 0.21, C2 0.17, engine 0.16, job 0.13 | 14 | 0.2 | 7 | 5 | 6 | 1,988 | 1349 153 63 138 120 14 |
| w12 | 50 25 0 4 21 | 2.17 | host 0.58, engine 0.40, encoder 0.37, sampler 0.23 | 35 | 2.4 | 48 | 6 | 6 | 55,177 | 1119 183 322 39 76 23 |
| w13 | 28 22 0 6 43 | 1.27 | engine 0.40, host 0.23, sampler 0.23, job 0.17 | 16 | 0.6 | 23 | 6 | 6 | 10,164 | 426 191 2 16 7 21 |
| w14 | 31 24 0 14 31 | 1.44 | engine 0.45, host 0.26, sampler 0.20, job 0.18 | 22 | 0.9 | 23 | 6 | 7 | 10,712 | 620 170 4 22 10 22 |
| w15 | 24 21 0 38 16 | 1.36 | engine 0.37, host 0.23, sampler 0.19, job 0.19 | 31 | 0.9 | 23 | 5 | 10 | 11,314 | 961 181 8 36 24 19 |
| w16 | 28 20 1 6 45 | 1.23 | engine 0.39, host 0.26, sampler 0.19, job 0.16 | 10 | 0.5 | 23 | 6 | 5 | 12,166 | 582 184 2 14 5 21 |
| w17 | 28 21 1 12 39 | 1.29 | engine 0.36, host 0.27, sampler 0.19, job 0.15 | 15 | 0.6 | 28 | 5 | 7 | 21,621 | 856 179 15 13 12 22 |
| w18 | 26 21 0 10 43 | 1.19 | engine 0.37, host 0.24, sampler 0.20, job 0.15 | 13 | 0.6 | 24 | 6 | 6 | 12,064 | 395 186 2 14 5 21 |
| w19 | 27 20 0 2 50 | 1.17 | engine 0.37, host 0.23, sampler 0.19, job 0.15 | 9 | 0.7 | 23 | 6 | 4 | 11,017 | 728 190 2 13 4 21 |

## 600,000 offered

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 16 15 0 2 67 | 1.43 | sender 1.23, GC 0.16, G1 0.04, VM 0.00 | 0 | 0.0 | 37 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 6 17 2 1 74 | 0.47 | data 0.22, ReplicaFetcherT 0.14, C2 0.02, status 0.02 | 0 | 0.0 | 29 | 62 | 15 | 0 | 0 0 0 0 0 0 |
| log1 | 6 21 4 46 22 | 0.68 | data 0.30, ReplicaFetcherT 0.20, kafka 0.03, status 0.02 | 0 | 0.0 | 27 | 58 | 47 | 0 | 0 0 0 0 0 0 |
| log2 | 7 23 5 32 33 | 0.70 | data 0.36, ReplicaFetcherT 0.16, C2 0.03, kafka 0.03 | 0 | 0.0 | 38 | 61 | 39 | 0 | 0 0 0 0 0 0 |
| w04 | 25 20 0 9 46 | 1.11 | engine 0.43, host 0.29, job 0.15, http 0.12 | 10 | 0.7 | 30 | 4 | 3 | 17,469 | 1569 235 1 14 6 44 |
| w05 | 21 18 0 1 60 | 0.90 | engine 0.35, host 0.24, job 0.13, http 0.10 | 4 | 0.4 | 32 | 5 | 2 | 15,958 | 541 222 1 11 4 44 |
| w06 | 26 21 0 12 41 | 1.19 | engine 0.45, host 0.31, job 0.15, http 0.13 | 12 | 0.4 | 31 | 5 | 5 | 17,376 | 842 227 2 15 8 45 |
| w07 | 28 19 0 1 52 | 1.18 | engine 0.47, host 0.30, job 0.15, http 0.14 | 6 | 0.2 | 31 | 5 | 3 | 15,712 | 524 226 1 13 6 45 |
| w08 | 27 21 0 17 35 | 1.28 | engine 0.42, host 0.28, C2 0.18, job 0.15 | 15 | 0.7 | 31 | 5 | 4 | 16,638 | 715 231 3 20 12 46 |
| w09 | 22 21 0 25 32 | 1.10 | engine 0.39, host 0.26, job 0.15, http 0.12 | 20 | 0.3 | 26 | 4 | 6 | 13,779 | 3065 239 4 22 13 34 |
| w10 | 19 22 0 11 47 | 0.91 | engine 0.43, job 0.21, http 0.10, C2 0.05 | 9 | 0.7 | 67 | 4 | 4 | 0 | 489 245 0 0 0 38 |
| w11 | 9 9 0 8 74 | 0.42 | job 0.11, engine 0.07, rehearsal 0.06, C2 0.05 | 4 | 0.1 | 1 | 5 | 3 | 0 | 0 0 0 0 0 0 |
| w12 | 54 26 0 2 18 | 2.30 | host 0.75, encoder 0.62, engine 0.46, job 0.17 | 39 | 2.1 | 70 | 4 | 3 | 90,085 | 3359 227 495 34 69 53 |
| w13 | 28 24 0 8 40 | 1.24 | engine 0.48, host 0.31, job 0.16, http 0.13 | 14 | 0.4 | 29 | 4 | 4 | 15,306 | 1518 236 2 16 9 47 |
| w14 | 30 24 0 5 42 | 1.29 | engine 0.49, host 0.31, job 0.17, http 0.15 | 17 | 0.5 | 28 | 5 | 4 | 16,102 | 471 238 3 18 11 46 |
| w15 | 25 21 0 23 30 | 1.22 | engine 0.44, host 0.30, job 0.16, http 0.13 | 20 | 0.6 | 29 | 5 | 6 | 17,245 | 452 239 4 22 15 47 |
| w16 | 26 22 0 12 41 | 1.19 | engine 0.46, host 0.32, job 0.15, http 0.13 | 12 | 0.6 | 30 | 5 | 4 | 17,965 | 833 231 2 15 8 46 |
| w17 | 24 19 0 3 54 | 1.02 | engine 0.40, host 0.26, job 0.13, http 0.11 | 6 | 0.5 | 31 | 5 | 3 | 16,018 | 525 228 1 12 5 45 |
| w18 | 24 19 0 2 55 | 1.03 | engine 0.40, host 0.28, job 0.14, http 0.12 | 5 | 0.5 | 32 | 5 | 3 | 17,829 | 439 222 1 11 5 46 |
| w19 | 26 23 0 18 33 | 1.24 | engine 0.46, host 0.31, job 0.16, http 0.14 | 18 | 0.5 | 30 | 4 | 6 | 16,225 | 893 233 5 23 17 48 |
