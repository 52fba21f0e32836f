# Each machine's time, on sixteen machines, at 6fff2279

[Journal 510](../../510-where-the-time-goes-on-sixteen-machines.md) has the method and the findings. A worker with no work had been dismissed.

## Scale 1: loading

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 2 3 0 7 89 | 0.21 | sender 0.18, C2 0.02, GC 0.01, C1 0.00 | 0 | 0.0 | 2 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 8 14 3 31 44 | 0.64 | data 0.27, ReplicaFetcherT 0.10, C2 0.09, kafka 0.03 | 0 | 0.0 | 29 | 21 | 28 | 0 | 0 0 0 0 0 0 |
| log1 | 8 12 2 8 70 | 0.50 | data 0.23, ReplicaFetcherT 0.08, C2 0.07, kafka 0.02 | 0 | 0.0 | 22 | 21 | 12 | 0 | 0 0 0 0 0 0 |
| log2 | 5 13 4 58 20 | 0.64 | ReplicaFetcherT 0.29, C2 0.07, data 0.06, kafka 0.04 | 0 | 0.0 | 0 | 20 | 45 | 0 | 0 0 0 0 0 0 |
| w04 | 27 17 0 18 38 | 1.23 | engine 0.49, C2 0.26, host 0.15, job 0.15 | 11 | 1.1 | 19 | 5 | 2 | 1,229 | 181 262 8 18 21 147 |
| w05 | 35 18 0 12 35 | 1.50 | engine 0.59, C2 0.31, host 0.20, job 0.17 | 12 | 1.2 | 18 | 5 | 2 | 1,303 | 147 282 11 22 28 151 |
| w06 | 40 18 0 4 38 | 1.67 | engine 0.64, C2 0.37, host 0.23, job 0.18 | 12 | 1.3 | 18 | 5 | 1 | 1,300 | 156 283 10 21 29 158 |
| w07 | 32 16 0 24 28 | 1.47 | engine 0.53, C2 0.37, job 0.18, host 0.17 | 16 | 1.3 | 17 | 5 | 3 | 982 | 357 334 18 36 35 155 |
| w08 | 17 10 0 45 28 | 1.05 | C2 0.40, job 0.20, engine 0.20, replay 0.06 | 17 | 1.5 | 6 | 3 | 3 | 114 | 773 570 128 110 64 166 |
| w09 | 36 18 0 14 33 | 1.54 | engine 0.59, C2 0.35, host 0.20, job 0.18 | 12 | 1.4 | 18 | 5 | 2 | 1,288 | 105 270 9 19 26 151 |
| w10 | 36 16 0 6 41 | 1.54 | engine 0.54, C2 0.31, host 0.30, job 0.15 | 11 | 1.3 | 23 | 5 | 2 | 2,446 | 152 263 10 20 26 167 |
| w11 | 32 19 0 6 42 | 1.34 | engine 0.61, C2 0.33, job 0.19, replay 0.05 | 10 | 1.2 | 18 | 5 | 1 | 0 | 202 296 0 0 0 151 |
| w12 | 38 18 0 3 41 | 1.61 | engine 0.62, C2 0.37, host 0.20, job 0.18 | 10 | 1.3 | 18 | 5 | 1 | 1,255 | 108 262 8 16 25 151 |
| w13 | 36 17 0 4 42 | 1.48 | engine 0.59, C2 0.30, host 0.20, job 0.18 | 10 | 1.3 | 18 | 5 | 1 | 1,300 | 112 261 8 17 24 145 |
| w14 | 40 19 0 14 27 | 1.73 | engine 0.63, C2 0.40, host 0.23, job 0.20 | 16 | 1.6 | 18 | 5 | 2 | 1,276 | 227 309 12 27 37 164 |
| w15 | 37 18 0 5 40 | 1.53 | engine 0.59, C2 0.36, host 0.19, job 0.17 | 11 | 1.1 | 18 | 5 | 1 | 1,271 | 121 264 8 16 23 148 |
| w16 | 29 14 0 2 55 | 1.19 | engine 0.47, C2 0.26, host 0.15, job 0.14 | 5 | 0.9 | 19 | 5 | 1 | 1,320 | 92 239 6 12 16 144 |
| w17 | 26 14 0 23 36 | 1.20 | engine 0.39, C2 0.31, job 0.18, host 0.13 | 12 | 1.1 | 13 | 4 | 1 | 801 | 223 302 17 33 35 161 |
| w18 | 40 19 0 10 32 | 1.68 | engine 0.63, C2 0.37, host 0.24, job 0.19 | 14 | 1.6 | 19 | 5 | 2 | 1,296 | 286 315 15 28 36 156 |
| w19 | 34 18 0 12 35 | 1.48 | engine 0.58, C2 0.31, host 0.20, job 0.17 | 11 | 1.4 | 19 | 5 | 1 | 1,315 | 131 279 9 19 26 160 |

## Scale 1: the first nine seconds of the opening

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 8 8 0 2 82 | 0.79 | sender 0.55, C2 0.11, GC 0.08, G1 0.04 | 0 | 0.0 | 25 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 5 9 1 5 80 | 0.31 | data 0.13, ReplicaFetcherT 0.06, status 0.02, kafka 0.02 | 0 | 0.0 | 14 | 15 | 8 | 0 | 0 0 0 0 0 0 |
| log1 | 6 13 1 19 60 | 0.43 | data 0.18, C2 0.07, ReplicaFetcherT 0.05, status 0.02 | 0 | 0.0 | 14 | 15 | 11 | 0 | 0 0 0 0 0 0 |
| log2 | 5 12 3 57 23 | 0.56 | ReplicaFetcherT 0.21, scrubber 0.07, C2 0.06, data 0.05 | 0 | 0.0 | 0 | 15 | 35 | 0 | 0 0 0 0 0 0 |
| w04 | 40 18 0 22 20 | 1.79 | C2 0.97, engine 0.36, host 0.22, http 0.08 | 27 | 0.0 | 18 | 1 | 1 | 4,725 | 707 186 4 18 9 104 |
| w05 | 59 18 0 2 21 | 2.42 | C2 1.42, engine 0.46, host 0.25, http 0.09 | 29 | 0.7 | 18 | 1 | 1 | 4,893 | 808 189 4 18 10 103 |
| w06 | 52 16 0 16 16 | 2.26 | C2 1.26, engine 0.43, host 0.24, http 0.11 | 33 | 3.0 | 17 | 1 | 2 | 3,971 | 861 213 11 56 38 99 |
| w07 | 52 18 0 9 21 | 2.23 | C2 1.27, engine 0.41, host 0.24, http 0.09 | 30 | 0.5 | 17 | 1 | 1 | 4,845 | 698 183 4 17 9 105 |
| w08 | 43 15 0 30 12 | 2.05 | C2 1.20, engine 0.34, host 0.23, http 0.07 | 34 | 0.2 | 19 | 0 | 4 | 5,248 | 895 210 16 56 50 100 |
| w09 | 50 16 0 3 31 | 2.03 | C2 1.11, engine 0.41, host 0.22, http 0.09 | 21 | 0.8 | 17 | 2 | 1 | 4,582 | 641 183 4 13 5 104 |
| w10 | 60 18 0 5 17 | 2.52 | C2 1.41, engine 0.45, host 0.33, http 0.09 | 32 | 0.7 | 18 | 2 | 1 | 7,521 | 719 186 6 23 17 105 |
| w11 | 39 19 0 1 41 | 1.63 | C2 0.90, engine 0.42, http 0.10, job 0.06 | 13 | 0.8 | 22 | 2 | 1 | 0 | 498 182 0 0 0 103 |
| w12 | 64 19 0 6 11 | 2.64 | C2 1.17, host 0.47, engine 0.40, encoder 0.28 | 43 | 1.3 | 34 | 2 | 1 | 31,062 | 786 186 92 49 108 112 |
| w13 | 54 18 0 5 24 | 2.24 | C2 1.30, engine 0.41, host 0.22, http 0.09 | 29 | 0.5 | 18 | 2 | 1 | 4,059 | 680 182 4 14 7 104 |
| w14 | 59 19 0 4 18 | 2.46 | C2 1.41, engine 0.45, host 0.27, http 0.10 | 33 | 0.7 | 16 | 1 | 1 | 4,353 | 775 184 6 21 13 105 |
| w15 | 52 17 0 12 19 | 2.22 | C2 1.23, engine 0.44, host 0.26, http 0.10 | 29 | 0.0 | 17 | 1 | 2 | 4,579 | 658 185 4 17 9 104 |
| w16 | 47 17 0 13 23 | 2.02 | C2 1.13, engine 0.40, host 0.23, http 0.09 | 24 | 0.0 | 16 | 1 | 1 | 4,107 | 683 182 5 15 7 105 |
| w17 | 50 18 0 12 20 | 2.11 | C2 1.17, engine 0.42, host 0.25, http 0.08 | 30 | 0.0 | 17 | 1 | 1 | 4,498 | 672 184 5 17 9 104 |
| w18 | 57 20 0 8 16 | 2.46 | C2 1.40, engine 0.48, host 0.26, http 0.10 | 30 | 0.7 | 17 | 1 | 1 | 4,378 | 794 187 5 21 11 105 |
| w19 | 40 16 0 0 44 | 1.67 | C2 0.86, engine 0.36, host 0.19, http 0.08 | 12 | 0.5 | 18 | 1 | 1 | 4,857 | 543 185 3 10 4 102 |

## Scale 1: seconds 16 to 28, with a backlog

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 10 9 0 3 78 | 0.97 | sender 0.84, GC 0.11, G1 0.02, VM 0.00 | 0 | 0.0 | 29 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 7 14 2 0 77 | 0.49 | data 0.23, ReplicaFetcherT 0.11, C2 0.05, status 0.02 | 0 | 0.0 | 42 | 41 | 11 | 0 | 0 0 0 0 0 0 |
| log1 | 8 13 2 2 75 | 0.51 | data 0.21, ReplicaFetcherT 0.10, C2 0.10, status 0.02 | 0 | 0.0 | 35 | 41 | 10 | 0 | 0 0 0 0 0 0 |
| log2 | 5 16 4 60 16 | 0.66 | ReplicaFetcherT 0.38, data 0.05, C2 0.04, kafka 0.03 | 0 | 0.0 | 0 | 40 | 47 | 0 | 0 0 0 0 0 0 |
| w04 | 29 20 0 12 38 | 1.28 | engine 0.42, host 0.30, job 0.21, C2 0.19 | 12 | 0.5 | 42 | 4 | 1 | 14,543 | 43 171 1 13 6 179 |
| w05 | 38 23 0 8 31 | 1.62 | engine 0.54, host 0.34, C2 0.27, job 0.25 | 20 | 0.7 | 42 | 5 | 1 | 12,728 | 56 172 1 17 9 179 |
| w06 | 2 5 0 13 80 | 0.12 | http 0.04, C2 0.02, engine 0.02, heartbeat 0.01 | 0 | 0.0 | 0 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| w07 | 37 21 0 5 37 | 1.52 | engine 0.52, host 0.36, job 0.23, C2 0.20 | 15 | 0.6 | 45 | 4 | 1 | 15,088 | 46 170 1 14 8 178 |
| w08 | 28 19 0 45 9 | 1.59 | engine 0.41, job 0.37, host 0.26, C2 0.23 | 38 | 2.0 | 51 | 12 | 6 | 16,361 | 886 206 18 80 63 182 |
| w09 | 36 21 0 5 38 | 1.53 | engine 0.51, host 0.36, job 0.27, C2 0.18 | 13 | 0.8 | 46 | 6 | 1 | 14,389 | 54 170 1 14 7 181 |
| w10 | 38 21 0 2 38 | 1.59 | engine 0.49, host 0.39, C2 0.27, job 0.20 | 15 | 0.7 | 47 | 4 | 1 | 19,175 | 45 169 2 14 9 181 |
| w11 | 29 22 0 2 47 | 1.18 | engine 0.54, C2 0.24, job 0.21, http 0.10 | 9 | 0.7 | 48 | 4 | 1 | 0 | 40 166 0 0 0 181 |
| w12 | 59 25 0 5 10 | 2.50 | host 0.57, encoder 0.55, engine 0.51, C2 0.34 | 39 | 2.8 | 92 | 4 | 1 | 78,445 | 179 171 145 45 67 192 |
| w13 | 37 22 0 5 37 | 1.53 | engine 0.53, host 0.33, job 0.24, C2 0.22 | 16 | 0.7 | 43 | 4 | 1 | 12,441 | 54 170 1 15 7 179 |
| w14 | 42 22 0 4 32 | 1.72 | engine 0.56, host 0.36, C2 0.28, job 0.27 | 20 | 1.0 | 43 | 5 | 1 | 13,283 | 59 171 3 20 13 182 |
| w15 | 38 22 0 6 34 | 1.63 | engine 0.52, host 0.35, job 0.26, C2 0.24 | 18 | 1.3 | 43 | 6 | 1 | 14,241 | 51 172 1 17 11 181 |
| w16 | 35 19 0 1 45 | 1.41 | engine 0.47, host 0.33, C2 0.23, job 0.21 | 10 | 0.6 | 44 | 4 | 1 | 13,745 | 40 169 1 12 6 179 |
| w17 | 42 22 0 9 27 | 1.79 | engine 0.52, job 0.39, host 0.33, C2 0.30 | 24 | 1.1 | 47 | 5 | 1 | 14,121 | 145 176 7 30 22 180 |
| w18 | 42 23 0 11 24 | 1.80 | engine 0.57, host 0.38, C2 0.28, job 0.27 | 25 | 1.1 | 43 | 5 | 2 | 14,227 | 74 174 4 26 18 179 |
| w19 | 33 18 0 0 48 | 1.34 | engine 0.44, host 0.33, C2 0.21, job 0.20 | 7 | 0.5 | 43 | 5 | 1 | 14,768 | 42 170 1 11 5 177 |

## Scale 1: the next minute at 213,000

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 8 9 0 18 65 | 0.81 | sender 0.75, GC 0.05, G1 0.00, C2 0.00 | 0 | 0.0 | 23 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 7 14 2 7 70 | 0.48 | data 0.22, ReplicaFetcherT 0.09, C2 0.04, kafka 0.02 | 0 | 0.0 | 37 | 34 | 15 | 0 | 0 0 0 0 0 0 |
| log1 | 6 17 2 22 53 | 0.49 | data 0.22, ReplicaFetcherT 0.10, C2 0.04, kafka 0.02 | 0 | 0.0 | 28 | 34 | 20 | 0 | 0 0 0 0 0 0 |
| log2 | 4 14 4 59 19 | 0.58 | ReplicaFetcherT 0.30, data 0.05, C2 0.04, kafka 0.03 | 0 | 0.0 | 0 | 33 | 44 | 0 | 0 0 0 0 0 0 |
| w04 | 23 20 0 37 20 | 1.24 | engine 0.41, host 0.32, job 0.19, encoder 0.15 | 23 | 1.2 | 47 | 5 | 3 | 26,932 | 273 137 51 38 42 209 |
| w05 | 23 19 0 18 39 | 1.03 | engine 0.44, host 0.29, job 0.13, http 0.07 | 12 | 0.5 | 34 | 5 | 2 | 10,200 | 169 141 1 19 9 196 |
| w06 | 19 13 0 12 55 | 0.85 | engine 0.27, C2 0.18, host 0.17, job 0.08 | 9 | 1.0 | 21 | 3 | 1 | 5,698 | 309 189 7 38 24 203 |
| w07 | 27 21 0 20 31 | 1.26 | engine 0.46, host 0.30, job 0.30, http 0.07 | 17 | 0.7 | 37 | 5 | 2 | 10,442 | 164 142 2 19 11 194 |
| w08 | 20 20 0 37 22 | 1.11 | engine 0.41, host 0.29, job 0.15, http 0.07 | 20 | 0.8 | 39 | 4 | 4 | 12,675 | 164 146 5 32 22 196 |
| w09 | 24 21 0 17 39 | 1.06 | engine 0.46, host 0.30, job 0.14, http 0.07 | 11 | 0.5 | 35 | 5 | 2 | 9,524 | 115 141 1 14 6 196 |
| w10 | 27 20 0 9 43 | 1.16 | engine 0.44, host 0.35, job 0.16, http 0.07 | 11 | 0.7 | 38 | 5 | 1 | 14,754 | 121 140 2 16 9 196 |
| w11 | 21 23 0 9 47 | 0.90 | engine 0.52, job 0.18, http 0.07, C2 0.04 | 9 | 0.5 | 37 | 5 | 1 | 0 | 109 139 0 0 0 192 |
| w12 | 15 12 0 21 51 | 0.82 | engine 0.28, host 0.20, C2 0.09, job 0.08 | 13 | 0.5 | 22 | 2 | 2 | 6,964 | 411 193 8 41 30 210 |
| w13 | 23 19 0 20 39 | 1.06 | engine 0.44, host 0.29, job 0.16, http 0.06 | 12 | 0.7 | 34 | 5 | 3 | 9,570 | 161 130 2 24 12 192 |
| w14 | 28 22 0 10 40 | 1.20 | engine 0.49, host 0.33, job 0.17, http 0.08 | 12 | 0.6 | 35 | 5 | 1 | 10,226 | 112 140 1 15 7 196 |
| w15 | 26 20 0 7 46 | 1.09 | engine 0.46, host 0.30, job 0.15, http 0.07 | 8 | 0.5 | 35 | 5 | 1 | 9,859 | 99 140 1 12 5 194 |
| w16 | 21 18 0 2 58 | 0.90 | engine 0.38, host 0.26, job 0.12, http 0.06 | 4 | 0.4 | 37 | 5 | 1 | 10,346 | 95 140 1 11 4 194 |
| w17 | 25 21 0 12 42 | 1.07 | engine 0.45, host 0.25, job 0.17, http 0.07 | 11 | 0.4 | 34 | 4 | 1 | 7,891 | 120 141 1 13 5 195 |
| w18 | 27 20 0 19 34 | 1.23 | engine 0.48, host 0.33, job 0.19, http 0.07 | 15 | 0.7 | 35 | 5 | 3 | 10,496 | 171 137 2 28 14 195 |
| w19 | 34 19 0 16 31 | 1.53 | host 0.45, engine 0.42, encoder 0.30, job 0.16 | 22 | 1.2 | 63 | 5 | 2 | 43,476 | 182 131 61 47 54 202 |

## Scale 0.2: 213,000 offered, after a warm-up

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 9 11 0 30 51 | 0.90 | sender 0.83, GC 0.05, C2 0.01, G1 0.00 | 0 | 0.0 | 26 | 9 | 1 | 0 | 0 0 0 0 0 0 |
| log0 | 9 15 2 3 71 | 0.58 | data 0.32, C2 0.08, ReplicaFetcherT 0.07, status 0.02 | 0 | 0.0 | 51 | 36 | 13 | 0 | 0 0 0 0 0 0 |
| log1 | 7 12 2 5 74 | 0.44 | ReplicaFetcherT 0.19, data 0.07, C2 0.07, status 0.02 | 0 | 0.0 | 6 | 36 | 15 | 0 | 0 0 0 0 0 0 |
| log2 | 9 16 3 16 56 | 0.60 | ReplicaFetcherT 0.19, data 0.18, C2 0.09, status 0.02 | 0 | 0.0 | 22 | 36 | 24 | 0 | 0 0 0 0 0 0 |
| w04 | 23 14 0 28 35 | 1.17 | host 0.25, encoder 0.24, engine 0.22, job 0.17 | 22 | 1.7 | 45 | 3 | 3 | 33,959 | 547 182 235 66 75 48 |
| w05 | 30 21 0 4 45 | 1.22 | engine 0.48, host 0.33, job 0.15, C2 0.09 | 9 | 0.4 | 37 | 14 | 3 | 12,661 | 129 156 2 14 7 37 |
| w06 | 34 23 0 5 38 | 1.45 | engine 0.53, host 0.39, job 0.18, C2 0.11 | 16 | 0.6 | 38 | 5 | 3 | 14,185 | 142 159 3 19 12 37 |
| w07 | 31 21 0 21 26 | 1.41 | engine 0.48, host 0.34, job 0.18, C2 0.17 | 23 | 0.7 | 39 | 5 | 6 | 14,515 | 211 160 5 31 20 39 |
| w08 | 21 22 0 11 46 | 0.94 | engine 0.46, job 0.18, C2 0.13, http 0.08 | 8 | 0.7 | 38 | 13 | 3 | 0 | 117 155 0 0 0 36 |
| w09 | 32 20 0 7 41 | 1.33 | engine 0.46, host 0.36, job 0.20, C2 0.12 | 12 | 0.6 | 39 | 5 | 3 | 15,039 | 120 155 2 14 8 38 |
| w10 | 25 20 0 27 28 | 1.21 | engine 0.44, host 0.31, job 0.16, C2 0.11 | 20 | 0.5 | 36 | 5 | 6 | 12,206 | 199 160 4 31 18 38 |
| w11 | 23 20 0 0 57 | 0.92 | engine 0.38, host 0.20, job 0.14, http 0.07 | 4 | 0.3 | 36 | 5 | 2 | 7,848 | 115 156 3 10 4 37 |
| w12 | 29 21 0 9 40 | 1.33 | engine 0.54, host 0.29, job 0.18, C2 0.13 | 13 | 0.5 | 34 | 5 | 3 | 7,561 | 153 157 2 17 7 38 |
| w13 | 24 21 0 22 31 | 1.17 | engine 0.46, host 0.27, job 0.17, C2 0.10 | 17 | 0.5 | 35 | 5 | 4 | 8,686 | 156 159 2 19 9 39 |
| w14 | 32 23 0 11 34 | 1.40 | engine 0.52, host 0.33, job 0.19, C2 0.16 | 18 | 0.4 | 36 | 5 | 3 | 10,547 | 144 157 2 19 10 38 |
| w15 | 28 21 0 4 47 | 1.16 | engine 0.45, host 0.30, job 0.16, C2 0.10 | 8 | 0.4 | 37 | 5 | 2 | 10,613 | 123 157 1 12 5 36 |
| w16 | 33 19 0 1 47 | 1.31 | engine 0.41, host 0.34, job 0.17, encoder 0.16 | 11 | 0.7 | 51 | 5 | 2 | 35,940 | 137 157 11 17 15 38 |
| w17 | 22 19 0 38 21 | 1.21 | engine 0.42, job 0.24, host 0.23, C2 0.12 | 24 | 1.1 | 38 | 5 | 5 | 9,130 | 323 182 9 71 38 40 |
| w18 | 26 21 0 13 40 | 1.14 | engine 0.45, host 0.30, job 0.14, http 0.09 | 11 | 0.4 | 36 | 14 | 5 | 11,068 | 160 159 2 15 7 37 |
| w19 | 26 21 0 21 31 | 1.22 | engine 0.46, host 0.33, job 0.16, C2 0.09 | 16 | 0.4 | 35 | 5 | 5 | 12,234 | 208 155 2 18 10 38 |

## Scale 0.2: 600,000 offered

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| driver | 9 7 0 8 76 | 0.82 | sender 0.78, GC 0.04, G1 0.00, C1 0.00 | 0 | 0.0 | 27 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| log0 | 8 14 2 1 75 | 0.53 | data 0.26, ReplicaFetcherT 0.11, C2 0.05, status 0.02 | 0 | 0.0 | 47 | 42 | 12 | 0 | 0 0 0 0 0 0 |
| log1 | 8 14 2 4 72 | 0.51 | data 0.18, ReplicaFetcherT 0.16, C2 0.07, status 0.02 | 0 | 0.0 | 29 | 42 | 13 | 0 | 0 0 0 0 0 0 |
| log2 | 8 21 4 36 31 | 0.70 | data 0.25, ReplicaFetcherT 0.23, C2 0.06, kafka 0.02 | 0 | 0.0 | 65 | 41 | 37 | 0 | 0 0 0 0 0 0 |
| w04 | 7 6 0 11 76 | 0.33 | job 0.16, C2 0.09, http 0.03, engine 0.02 | 1 | 0.2 | 1 | 3 | 0 | 296 | 269 1022 130 126 976 768 |
| w05 | 30 18 0 1 51 | 1.25 | engine 0.46, host 0.30, job 0.16, C2 0.14 | 8 | 0.6 | 41 | 6 | 1 | 14,615 | 95 156 2 14 8 92 |
| w06 | 37 21 0 5 38 | 1.54 | engine 0.52, host 0.32, job 0.21, C2 0.13 | 15 | 3.6 | 42 | 6 | 2 | 15,942 | 148 164 6 34 27 95 |
| w07 | 48 21 0 4 26 | 2.07 | host 0.53, encoder 0.49, engine 0.45, job 0.19 | 27 | 3.0 | 84 | 6 | 1 | 75,715 | 205 159 123 35 53 101 |
| w08 | 22 20 0 8 50 | 0.94 | engine 0.45, job 0.19, C2 0.11, http 0.07 | 7 | 0.8 | 42 | 6 | 2 | 0 | 85 152 0 0 0 90 |
| w09 | 32 18 0 6 44 | 1.33 | engine 0.45, host 0.32, job 0.19, C2 0.11 | 11 | 2.7 | 40 | 6 | 1 | 16,512 | 123 157 2 16 11 94 |
| w10 | 27 18 0 14 41 | 1.22 | engine 0.43, host 0.27, job 0.21, C2 0.09 | 14 | 0.6 | 40 | 7 | 2 | 14,419 | 146 160 4 27 15 93 |
| w11 | 26 18 0 1 54 | 1.07 | engine 0.43, host 0.21, job 0.17, C2 0.10 | 6 | 1.5 | 38 | 6 | 1 | 9,663 | 84 155 1 12 5 89 |
| w12 | 33 20 0 7 40 | 1.45 | engine 0.52, host 0.28, job 0.24, C2 0.19 | 12 | 0.7 | 36 | 6 | 2 | 9,657 | 159 157 2 18 10 100 |
| w13 | 29 18 0 2 51 | 1.18 | engine 0.44, host 0.26, job 0.20, C2 0.09 | 7 | 1.8 | 39 | 6 | 1 | 12,073 | 97 153 2 13 7 90 |
| w14 | 33 19 0 9 38 | 1.41 | engine 0.51, host 0.29, job 0.25, C2 0.12 | 15 | 0.7 | 38 | 6 | 2 | 12,209 | 115 159 4 22 14 93 |
| w15 | 30 19 0 4 48 | 1.25 | engine 0.45, host 0.26, job 0.22, C2 0.12 | 9 | 2.1 | 39 | 6 | 2 | 11,960 | 108 155 2 16 8 92 |
| w16 | 26 17 0 1 57 | 1.07 | engine 0.39, host 0.25, job 0.18, C2 0.09 | 5 | 1.8 | 41 | 6 | 1 | 13,122 | 85 154 2 11 5 89 |
| w17 | 32 20 0 16 33 | 1.43 | engine 0.47, job 0.25, host 0.25, C2 0.20 | 18 | 2.4 | 41 | 6 | 2 | 11,897 | 217 164 17 38 46 95 |
| w18 | 29 19 0 11 41 | 1.25 | engine 0.43, host 0.26, job 0.21, C2 0.13 | 12 | 2.0 | 36 | 6 | 2 | 11,764 | 134 159 2 17 10 97 |
| w19 | 29 19 0 8 44 | 1.25 | engine 0.43, host 0.26, job 0.21, C2 0.11 | 11 | 2.3 | 38 | 6 | 2 | 13,575 | 128 159 3 19 11 94 |
