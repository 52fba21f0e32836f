# Each machine's time, on sixteen machines, at 61a31da4

[Journal 510](../../510-where-the-time-goes-on-sixteen-machines.md#the-answers-at-61a31da4) has the method and the findings. `w06` rested for most of the time, and `w12` led.

## Between the loading and the opening

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 0 0 0 0 99 | 0.05 | sender 0.03, java 0.01, C2 0.00, G1 0.00 | 0 | 0.0 | 0 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 6 8 1 9 77 | 0.33 | data 0.10, C2 0.07, ReplicaFetcherT 0.03, status 0.02 | 0 | 0.0 | 0 | 1 | 7 | 0 | 0 0 0 0 0 0 |
| log1 | 5 5 1 1 88 | 0.24 | data 0.07, C2 0.04, ReplicaFetcherT 0.03, status 0.02 | 0 | 0.0 | 0 | 1 | 5 | 0 | 0 0 0 0 0 0 |
| log2 | 5 6 1 5 83 | 0.27 | data 0.11, C2 0.03, status 0.02, kafka 0.02 | 0 | 0.0 | 0 | 1 | 8 | 0 | 0 0 0 0 0 0 |
| w04 | 22 12 1 16 49 | 0.71 | C2 0.20, engine 0.13, sampler 0.08, rehearsal 0.08 | 10 | 0.3 | 0 | 1 | 10 | 0 | 0 11 0 0 0 14 |
| w05 | 25 10 1 2 63 | 0.67 | C2 0.20, engine 0.10, sampler 0.08, rehearsal 0.08 | 5 | 0.4 | 0 | 2 | 7 | 0 | 0 7 0 0 0 11 |
| w06 | 14 13 1 37 35 | 0.68 | C2 0.15, engine 0.14, sampler 0.09, rehearsal 0.06 | 16 | 0.2 | 0 | 1 | 12 | 0 | 0 14 0 0 0 17 |
| w07 | 28 12 1 1 58 | 0.81 | C2 0.20, engine 0.14, sampler 0.10, rehearsal 0.10 | 7 | 0.5 | 0 | 1 | 9 | 0 | 0 8 0 0 0 13 |
| w08 | 24 10 1 0 65 | 0.63 | C2 0.22, engine 0.08, rehearsal 0.07, sampler 0.06 | 4 | 0.8 | 0 | 2 | 7 | 0 | 0 6 0 0 0 13 |
| w09 | 26 10 1 1 63 | 0.72 | C2 0.23, engine 0.10, rehearsal 0.09, sampler 0.08 | 5 | 0.5 | 0 | 2 | 8 | 0 | 0 8 0 0 0 12 |
| w10 | 20 10 1 1 68 | 0.52 | C2 0.14, engine 0.08, rehearsal 0.07, sampler 0.06 | 4 | 0.6 | 0 | 2 | 8 | 0 | 0 9 0 0 0 13 |
| w11 | 22 11 1 10 56 | 0.73 | C2 0.23, engine 0.12, rehearsal 0.09, C1 0.07 | 9 | 0.3 | 0 | 1 | 10 | 0 | 0 10 0 0 0 13 |
| w12 | 16 17 0 25 41 | 0.76 | engine 0.18, C2 0.17, sampler 0.07, job 0.07 | 23 | 0.1 | 0 | 1 | 8 | 0 | 0 5 0 0 0 8 |
| w13 | 22 11 1 5 61 | 0.64 | C2 0.20, engine 0.11, sampler 0.07, rehearsal 0.06 | 9 | 0.3 | 0 | 2 | 9 | 0 | 0 8 0 0 0 12 |
| w14 | 22 10 1 0 67 | 0.57 | C2 0.16, engine 0.09, rehearsal 0.07, sampler 0.05 | 4 | 0.8 | 0 | 2 | 8 | 0 | 0 7 0 4 0 12 |
| w15 | 22 9 1 0 68 | 0.60 | C2 0.18, engine 0.09, sampler 0.07, rehearsal 0.07 | 5 | 0.8 | 0 | 2 | 7 | 0 | 0 6 0 0 0 12 |
| w16 | 23 9 1 1 67 | 0.61 | C2 0.20, engine 0.08, rehearsal 0.07, sampler 0.07 | 4 | 0.6 | 0 | 2 | 7 | 0 | 0 8 0 0 0 11 |
| w17 | 22 10 1 4 63 | 0.55 | C2 0.17, engine 0.07, sampler 0.07, rehearsal 0.07 | 4 | 0.5 | 0 | 2 | 8 | 0 | 0 7 0 0 0 12 |
| w18 | 24 10 1 1 65 | 0.66 | C2 0.20, engine 0.10, rehearsal 0.08, sampler 0.06 | 5 | 0.6 | 0 | 2 | 8 | 0 | 0 7 0 0 0 11 |
| w19 | 23 10 1 1 65 | 0.60 | C2 0.20, rehearsal 0.08, engine 0.07, sampler 0.06 | 3 | 0.6 | 0 | 2 | 8 | 0 | 0 7 0 0 0 12 |

## The opening

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 12 14 0 6 69 | 1.14 | sender 0.99, GC 0.06, G1 0.05, C2 0.03 | 0 | 0.0 | 29 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 8 17 2 12 60 | 0.57 | data 0.21, ReplicaFetcherT 0.17, C2 0.05, status 0.02 | 0 | 0.0 | 19 | 49 | 19 | 0 | 0 0 0 0 0 0 |
| log1 | 6 16 2 2 74 | 0.45 | data 0.18, ReplicaFetcherT 0.14, C2 0.03, status 0.02 | 0 | 0.0 | 22 | 47 | 14 | 0 | 0 0 0 0 0 0 |
| log2 | 8 18 2 3 69 | 0.53 | data 0.27, ReplicaFetcherT 0.11, C2 0.05, status 0.02 | 0 | 0.0 | 36 | 49 | 16 | 0 | 0 0 0 0 0 0 |
| w04 | 21 19 0 21 38 | 1.04 | engine 0.36, host 0.24, job 0.15, http 0.10 | 16 | 0.5 | 21 | 5 | 5 | 10,406 | 46 57 4 26 14 76 |
| w05 | 24 19 0 1 56 | 0.99 | engine 0.38, host 0.23, job 0.14, http 0.12 | 6 | 0.4 | 21 | 5 | 2 | 9,849 | 105 75 1 15 4 75 |
| w06 | 8 10 0 14 68 | 0.45 | job 0.11, engine 0.09, C2 0.07, http 0.06 | 6 | 0.2 | 4 | 5 | 3 | 1,366 | 3962 217 433 145 254 52 |
| w07 | 35 25 0 4 35 | 1.48 | engine 0.53, host 0.37, job 0.20, http 0.16 | 21 | 0.5 | 21 | 5 | 3 | 11,567 | 37 57 3 24 13 75 |
| w08 | 21 19 0 4 56 | 0.93 | engine 0.34, host 0.23, job 0.13, http 0.10 | 5 | 0.4 | 22 | 5 | 2 | 11,102 | 97 76 1 15 4 74 |
| w09 | 26 21 0 6 46 | 1.15 | engine 0.42, host 0.29, job 0.15, http 0.13 | 9 | 0.4 | 22 | 5 | 3 | 11,551 | 101 72 1 16 5 76 |
| w10 | 22 18 0 3 57 | 0.94 | engine 0.33, host 0.29, job 0.12, http 0.09 | 5 | 0.4 | 24 | 5 | 2 | 16,134 | 41 57 1 15 5 74 |
| w11 | 24 22 0 22 32 | 1.15 | engine 0.40, host 0.28, job 0.16, http 0.12 | 18 | 0.5 | 22 | 5 | 5 | 11,692 | 36 58 2 22 10 76 |
| w12 | 21 27 0 26 25 | 1.11 | engine 0.47, job 0.26, http 0.13, C2 0.12 | 25 | 0.5 | 50 | 5 | 5 | 0 | 42 59 0 0 0 67 |
| w13 | 22 20 0 12 46 | 0.99 | engine 0.34, host 0.27, job 0.13, http 0.10 | 9 | 0.4 | 22 | 5 | 3 | 13,435 | 51 62 1 15 5 73 |
| w14 | 20 17 0 1 62 | 0.82 | engine 0.32, host 0.19, job 0.11, http 0.10 | 2 | 0.3 | 21 | 5 | 2 | 9,767 | 84 71 1 13 3 74 |
| w15 | 34 19 0 4 44 | 1.46 | host 0.51, engine 0.32, encoder 0.29, job 0.12 | 12 | 1.0 | 50 | 5 | 2 | 64,244 | 94 74 20 18 15 76 |
| w16 | 20 17 0 2 61 | 0.87 | engine 0.33, host 0.22, job 0.13, http 0.09 | 3 | 0.3 | 21 | 5 | 2 | 10,623 | 44 58 1 14 3 74 |
| w17 | 19 20 0 11 50 | 0.88 | engine 0.34, host 0.22, job 0.13, http 0.10 | 7 | 0.4 | 21 | 5 | 3 | 10,568 | 122 67 1 15 4 78 |
| w18 | 23 19 0 4 54 | 1.01 | engine 0.38, host 0.25, job 0.14, http 0.11 | 6 | 0.4 | 21 | 5 | 2 | 10,760 | 92 71 1 15 4 75 |
| w19 | 22 21 0 10 47 | 0.98 | engine 0.38, host 0.22, job 0.13, http 0.12 | 9 | 0.3 | 21 | 5 | 3 | 9,919 | 82 72 1 16 4 75 |

## The next minute

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 10 13 0 7 70 | 0.96 | sender 0.91, GC 0.03, G1 0.02, VM 0.00 | 0 | 0.0 | 23 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 7 16 2 2 72 | 0.50 | data 0.20, ReplicaFetcherT 0.16, C2 0.03, status 0.02 | 0 | 0.0 | 20 | 51 | 16 | 0 | 0 0 0 0 0 0 |
| log1 | 6 16 2 1 75 | 0.44 | data 0.18, ReplicaFetcherT 0.14, status 0.02, C2 0.02 | 0 | 0.0 | 21 | 50 | 14 | 0 | 0 0 0 0 0 0 |
| log2 | 7 17 2 3 71 | 0.49 | data 0.26, ReplicaFetcherT 0.10, C2 0.03, status 0.02 | 0 | 0.0 | 37 | 51 | 17 | 0 | 0 0 0 0 0 0 |
| w04 | 20 20 0 20 40 | 0.96 | engine 0.36, host 0.26, job 0.16, http 0.10 | 13 | 0.3 | 21 | 6 | 5 | 11,592 | 2 42 1 18 7 44 |
| w05 | 21 21 0 10 48 | 0.95 | engine 0.37, host 0.25, job 0.15, http 0.11 | 8 | 0.2 | 20 | 6 | 4 | 10,914 | 2 40 1 14 4 43 |
| w06 | 5 10 0 16 68 | 0.31 | job 0.13, engine 0.06, http 0.05, pause 0.01 | 2 | 0.0 | 0 | 5 | 5 | 0 | 0 0 0 0 0 0 |
| w07 | 31 24 0 7 39 | 1.34 | engine 0.50, host 0.39, job 0.21, http 0.14 | 15 | 0.3 | 22 | 6 | 4 | 12,843 | 2 41 1 17 7 44 |
| w08 | 19 17 0 2 61 | 0.85 | engine 0.31, host 0.25, job 0.14, http 0.09 | 3 | 0.2 | 21 | 6 | 3 | 12,376 | 2 39 0 12 3 43 |
| w09 | 24 20 0 6 49 | 1.06 | engine 0.40, host 0.31, job 0.16, http 0.11 | 8 | 0.4 | 21 | 6 | 3 | 12,702 | 2 40 1 14 4 43 |
| w10 | 34 20 0 5 41 | 1.46 | host 0.53, engine 0.34, encoder 0.29, job 0.14 | 13 | 0.5 | 44 | 6 | 3 | 58,132 | 2 39 4 14 9 44 |
| w11 | 22 21 0 13 44 | 1.01 | engine 0.37, host 0.30, job 0.16, http 0.10 | 10 | 0.3 | 22 | 6 | 5 | 12,818 | 2 41 1 15 5 43 |
| w12 | 20 28 0 24 28 | 1.01 | engine 0.48, job 0.29, http 0.12, heartbeat 0.03 | 22 | 0.3 | 51 | 6 | 6 | 0 | 3 44 0 0 0 37 |
| w13 | 20 20 0 9 51 | 0.91 | engine 0.32, host 0.29, job 0.14, http 0.09 | 6 | 0.3 | 23 | 6 | 3 | 14,731 | 2 39 0 13 4 43 |
| w14 | 17 16 0 1 67 | 0.71 | engine 0.28, host 0.19, job 0.12, http 0.08 | 2 | 0.2 | 20 | 6 | 2 | 10,904 | 1 38 0 11 2 43 |
| w15 | 17 17 0 2 63 | 0.75 | engine 0.30, job 0.14, host 0.12, http 0.08 | 3 | 0.2 | 19 | 5 | 2 | 9,461 | 2 39 3 15 10 43 |
| w16 | 19 18 0 8 55 | 0.83 | engine 0.31, host 0.24, job 0.14, http 0.08 | 5 | 0.2 | 21 | 6 | 3 | 11,883 | 2 39 0 13 3 43 |
| w17 | 20 19 0 7 54 | 0.87 | engine 0.33, host 0.25, job 0.14, http 0.09 | 5 | 0.2 | 21 | 6 | 3 | 11,828 | 2 39 0 13 3 43 |
| w18 | 22 19 0 3 55 | 0.97 | engine 0.37, host 0.27, job 0.15, http 0.10 | 5 | 0.3 | 21 | 5 | 3 | 11,830 | 2 39 0 13 3 43 |
| w19 | 20 19 0 2 58 | 0.86 | engine 0.33, host 0.23, job 0.14, http 0.09 | 4 | 0.3 | 20 | 6 | 3 | 11,093 | 2 39 0 12 3 43 |

## 600,000 offered

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 19 27 0 4 50 | 2.17 | sender 1.91, GC 0.23, G1 0.02, VM 0.00 | 0 | 0.0 | 150 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 7 22 3 7 61 | 0.65 | data 0.26, ReplicaFetcherT 0.25, status 0.02, C2 0.02 | 0 | 0.0 | 27 | 74 | 21 | 0 | 0 0 0 0 0 0 |
| log1 | 7 21 3 1 68 | 0.59 | data 0.24, ReplicaFetcherT 0.19, C2 0.04, scrubber 0.03 | 0 | 0.0 | 33 | 72 | 18 | 0 | 0 0 0 0 0 0 |
| log2 | 8 24 4 5 60 | 0.66 | data 0.37, ReplicaFetcherT 0.16, C2 0.02, status 0.02 | 0 | 0.0 | 53 | 73 | 24 | 0 | 0 0 0 0 0 0 |
| w04 | 25 23 0 33 19 | 1.32 | engine 0.40, host 0.31, job 0.23, http 0.18 | 31 | 0.8 | 30 | 7 | 8 | 17,981 | 1027 219 6 33 23 63 |
| w05 | 31 23 0 6 39 | 1.38 | engine 0.46, host 0.34, http 0.23, job 0.21 | 16 | 0.9 | 32 | 7 | 3 | 17,112 | 505 207 1 17 8 70 |
| w06 | 7 11 0 10 72 | 0.34 | job 0.14, engine 0.08, http 0.05, C2 0.02 | 1 | 0.0 | 2 | 6 | 3 | 0 | 0 0 0 0 0 0 |
| w07 | 41 28 0 2 28 | 1.79 | engine 0.51, host 0.43, job 0.27, http 0.26 | 32 | 0.9 | 30 | 7 | 3 | 19,946 | 823 223 8 30 27 66 |
| w08 | 25 20 0 2 53 | 1.12 | engine 0.37, host 0.31, job 0.17, http 0.17 | 7 | 0.7 | 34 | 7 | 2 | 19,158 | 513 204 1 14 6 67 |
| w09 | 33 23 0 1 43 | 1.44 | engine 0.47, host 0.37, job 0.21, http 0.20 | 15 | 1.0 | 33 | 7 | 3 | 19,648 | 552 210 2 17 10 69 |
| w10 | 50 25 0 4 21 | 2.15 | host 0.74, encoder 0.48, engine 0.40, job 0.19 | 34 | 1.7 | 72 | 7 | 2 | 87,938 | 637 210 459 32 67 73 |
| w11 | 27 20 0 1 52 | 1.14 | engine 0.38, host 0.33, job 0.17, http 0.16 | 6 | 0.4 | 33 | 7 | 2 | 19,771 | 558 210 1 14 6 71 |
| w12 | 24 31 0 12 32 | 1.21 | engine 0.53, job 0.32, http 0.22, C2 0.05 | 22 | 0.5 | 75 | 7 | 5 | 0 | 608 215 0 0 0 62 |
| w13 | 29 22 0 3 46 | 1.26 | engine 0.39, host 0.35, http 0.19, job 0.18 | 11 | 0.5 | 36 | 7 | 3 | 22,754 | 465 199 2 15 8 68 |
| w14 | 25 21 0 1 54 | 1.08 | engine 0.38, host 0.28, http 0.18, job 0.16 | 5 | 0.4 | 33 | 7 | 2 | 16,864 | 479 203 1 12 4 68 |
| w15 | 25 22 0 3 50 | 1.11 | engine 0.42, http 0.20, job 0.20, host 0.16 | 9 | 0.6 | 29 | 7 | 3 | 11,000 | 488 202 109 29 56 68 |
| w16 | 26 21 0 9 43 | 1.20 | engine 0.40, host 0.32, job 0.18, http 0.18 | 11 | 0.8 | 33 | 7 | 3 | 18,461 | 528 207 1 15 7 70 |
| w17 | 26 21 0 7 45 | 1.16 | engine 0.39, host 0.32, job 0.18, http 0.17 | 10 | 0.5 | 32 | 7 | 3 | 18,345 | 558 210 1 15 6 69 |
| w18 | 32 21 0 2 45 | 1.35 | engine 0.46, host 0.35, http 0.21, job 0.20 | 11 | 0.4 | 34 | 7 | 2 | 18,238 | 515 205 1 15 7 69 |
| w19 | 28 23 0 1 48 | 1.22 | engine 0.42, host 0.31, http 0.20, job 0.19 | 9 | 0.9 | 32 | 7 | 3 | 17,217 | 557 214 1 15 6 69 |
