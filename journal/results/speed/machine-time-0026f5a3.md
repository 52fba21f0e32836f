# Each machine's time, on sixteen machines, at 0026f5a3

[Journal 553](../../553-sixteen-machines-again.md) has the method and the findings. `worker10` led, and `worker11` hosted the hot event for most of the time.

## The opening

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| log0 | 14 18 3 3 62 | 0.77 | data 0.47, C2 0.10, ReplicaFetcherT 0.06, status 0.03 | 0 | 0.0 | 49 | 53 | 19 | 0 | 0 0 0 0 0 0 |
| log1 | 14 19 3 2 62 | 0.78 | data 0.44, ReplicaFetcherT 0.11, C2 0.08, status 0.03 | 0 | 0.0 | 30 | 52 | 21 | 0 | 0 0 0 0 0 0 |
| log2 | 9 15 3 7 65 | 0.56 | data 0.26, ReplicaFetcherT 0.13, C2 0.04, status 0.02 | 0 | 0.0 | 0 | 52 | 22 | 0 | 0 0 0 0 0 0 |
| driver3 | 11 15 0 19 55 | 1.06 | sender 1.01, GC 0.03, C2 0.01, G1 0.01 | 0 | 0.0 | 23 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| worker4 | 24 22 1 8 45 | 1.11 | engine 0.40, host 0.24, job 0.21, http 0.12 | 9 | 0.2 | 20 | 7 | 9 | 9,642 | 8 42 1 8 3 9 |
| worker5 | 25 22 1 36 17 | 1.35 | engine 0.43, host 0.32, job 0.21, http 0.13 | 33 | 0.5 | 29 | 5 | 16 | 14,737 | 47 53 6 30 22 10 |
| worker6 | 20 18 1 3 57 | 0.90 | engine 0.32, host 0.21, job 0.16, http 0.10 | 4 | 0.1 | 20 | 7 | 6 | 9,694 | 11 41 0 7 2 9 |
| worker7 | 29 22 1 3 44 | 1.25 | engine 0.47, host 0.29, job 0.22, http 0.15 | 10 | 0.3 | 20 | 7 | 9 | 9,508 | 9 42 1 9 3 9 |
| worker8 | 25 20 1 2 53 | 1.04 | engine 0.37, host 0.26, job 0.20, http 0.11 | 4 | 0.2 | 21 | 7 | 7 | 10,872 | 10 41 0 7 2 9 |
| worker9 | 25 22 1 11 40 | 1.14 | engine 0.41, host 0.30, job 0.20, http 0.13 | 11 | 0.2 | 22 | 7 | 10 | 12,299 | 9 42 1 9 3 9 |
| worker10 | 18 22 1 1 59 | 0.77 | engine 0.34, job 0.23, http 0.09, C2 0.06 | 4 | 0.1 | 52 | 7 | 5 | 0 | 10 41 0 0 0 8 |
| worker11 | 21 19 1 1 58 | 0.94 | engine 0.32, host 0.27, job 0.17, http 0.10 | 3 | 0.2 | 23 | 7 | 6 | 14,096 | 10 40 0 6 2 9 |
| worker12 | 32 26 1 6 36 | 1.43 | engine 0.45, host 0.38, job 0.23, http 0.14 | 20 | 0.2 | 23 | 6 | 9 | 13,930 | 12 42 1 11 6 9 |
| worker13 | 20 21 1 12 46 | 0.98 | engine 0.37, host 0.21, job 0.19, http 0.12 | 8 | 0.2 | 19 | 7 | 9 | 7,981 | 10 42 1 8 2 9 |
| worker14 | 28 24 1 13 34 | 1.29 | engine 0.47, host 0.24, job 0.23, http 0.15 | 16 | 0.2 | 19 | 7 | 13 | 7,131 | 11 43 1 11 4 9 |
| worker15 | 21 23 1 12 43 | 1.04 | engine 0.37, host 0.24, job 0.21, http 0.11 | 11 | 0.2 | 20 | 7 | 10 | 9,179 | 8 42 1 9 3 9 |
| worker16 | 21 22 1 6 50 | 0.94 | engine 0.35, host 0.20, job 0.19, http 0.11 | 7 | 0.3 | 19 | 7 | 9 | 8,028 | 8 41 0 7 2 9 |
| worker17 | 26 21 1 5 47 | 1.14 | engine 0.39, host 0.29, job 0.19, http 0.13 | 8 | 0.2 | 22 | 7 | 8 | 12,551 | 10 41 1 8 3 9 |
| worker18 | 39 22 1 3 36 | 1.69 | host 0.47, engine 0.38, encoder 0.33, job 0.19 | 20 | 0.6 | 48 | 7 | 7 | 64,479 | 9 40 2 8 8 10 |
| worker19 | 25 22 1 7 46 | 1.09 | engine 0.40, host 0.26, job 0.20, http 0.12 | 8 | 0.2 | 20 | 7 | 8 | 10,008 | 9 41 1 8 3 9 |

## The next 30 s

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| log0 | 10 17 4 1 67 | 0.63 | data 0.42, ReplicaFetcherT 0.06, status 0.03, C2 0.02 | 0 | 0.0 | 50 | 54 | 21 | 0 | 0 0 0 0 0 0 |
| log1 | 12 20 3 4 61 | 0.75 | data 0.42, ReplicaFetcherT 0.12, C2 0.06, status 0.03 | 0 | 0.0 | 32 | 53 | 20 | 0 | 0 0 0 0 0 0 |
| log2 | 9 15 4 5 68 | 0.57 | data 0.26, ReplicaFetcherT 0.13, C2 0.05, status 0.02 | 0 | 0.0 | 0 | 54 | 21 | 0 | 0 0 0 0 0 0 |
| driver3 | 12 17 0 31 40 | 1.14 | sender 1.12, GC 0.01, G1 0.00, C2 0.00 | 0 | 0.0 | 23 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| worker4 | 22 22 1 11 43 | 1.05 | engine 0.40, host 0.25, job 0.21, http 0.12 | 10 | 0.2 | 20 | 7 | 12 | 10,240 | 2 36 1 8 3 8 |
| worker5 | 22 21 1 38 18 | 1.23 | engine 0.42, host 0.32, job 0.20, http 0.12 | 31 | 0.4 | 28 | 6 | 18 | 15,015 | 6 46 4 23 16 9 |
| worker6 | 19 18 1 6 56 | 0.86 | engine 0.32, host 0.22, job 0.17, http 0.09 | 4 | 0.2 | 20 | 8 | 8 | 10,346 | 2 35 0 6 2 7 |
| worker7 | 27 23 1 2 47 | 1.18 | engine 0.44, host 0.29, job 0.23, http 0.13 | 8 | 0.2 | 20 | 7 | 9 | 10,095 | 2 35 0 8 3 7 |
| worker8 | 25 20 1 1 53 | 1.02 | engine 0.36, host 0.28, job 0.21, http 0.11 | 4 | 0.2 | 21 | 8 | 7 | 11,570 | 2 35 0 6 2 7 |
| worker9 | 24 22 1 10 43 | 1.10 | engine 0.40, host 0.31, job 0.20, http 0.12 | 9 | 0.2 | 22 | 7 | 11 | 12,850 | 2 35 1 8 3 7 |
| worker10 | 15 21 1 0 63 | 0.62 | engine 0.29, job 0.20, http 0.07, C2 0.02 | 2 | 0.1 | 51 | 8 | 6 | 0 | 2 34 0 0 0 6 |
| worker11 | 31 20 1 5 43 | 1.39 | host 0.42, engine 0.33, encoder 0.22, job 0.18 | 13 | 0.5 | 41 | 7 | 7 | 50,782 | 2 34 2 7 7 9 |
| worker12 | 26 24 1 4 46 | 1.18 | engine 0.41, host 0.36, job 0.21, http 0.12 | 11 | 0.3 | 23 | 7 | 9 | 14,544 | 2 36 1 8 4 7 |
| worker13 | 19 20 1 3 56 | 0.87 | engine 0.33, host 0.20, job 0.17, http 0.10 | 4 | 0.1 | 19 | 8 | 7 | 8,655 | 2 34 0 6 2 7 |
| worker14 | 25 23 1 1 50 | 1.12 | engine 0.44, host 0.25, job 0.22, http 0.13 | 7 | 0.2 | 19 | 7 | 7 | 7,749 | 2 35 0 8 3 8 |
| worker15 | 21 22 1 8 48 | 0.99 | engine 0.36, host 0.24, job 0.21, http 0.11 | 8 | 0.2 | 20 | 8 | 9 | 9,771 | 2 35 0 7 2 8 |
| worker16 | 20 22 1 8 49 | 0.92 | engine 0.34, host 0.21, job 0.20, http 0.10 | 8 | 0.2 | 19 | 8 | 9 | 8,626 | 2 35 0 7 2 7 |
| worker17 | 24 20 1 5 50 | 1.03 | engine 0.37, host 0.29, job 0.19, http 0.11 | 6 | 0.2 | 22 | 7 | 8 | 13,091 | 2 35 0 7 3 7 |
| worker18 | 23 21 1 5 51 | 1.05 | engine 0.37, job 0.20, host 0.19, http 0.11 | 9 | 0.3 | 24 | 8 | 10 | 18,879 | 2 35 2 8 8 8 |
| worker19 | 24 22 1 5 49 | 1.06 | engine 0.39, host 0.27, job 0.21, http 0.11 | 7 | 0.2 | 21 | 8 | 9 | 10,609 | 2 35 0 7 3 7 |

## 600,000 offered

| machine | % user, kernel, disk, stolen, idle | Java's cores | of which | % engine queued | % paused | sent MB/s | written MB/s | % disk busy | hosted a second | ms queue, result, host, positions, run, commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| log0 | 14 25 4 2 54 | 0.85 | data 0.55, ReplicaFetcherT 0.09, C2 0.06, status 0.03 | 0 | 0.0 | 84 | 89 | 25 | 0 | 0 0 0 0 0 0 |
| log1 | 12 30 3 6 49 | 0.96 | data 0.52, ReplicaFetcherT 0.25, C2 0.05, status 0.03 | 0 | 0.0 | 51 | 87 | 23 | 0 | 0 0 0 0 0 0 |
| log2 | 10 20 3 1 67 | 0.70 | ReplicaFetcherT 0.27, data 0.26, C2 0.04, status 0.02 | 0 | 0.0 | 2 | 89 | 19 | 0 | 0 0 0 0 0 0 |
| driver3 | 20 21 0 26 33 | 2.17 | sender 1.98, GC 0.17, G1 0.02, VM 0.00 | 0 | 0.0 | 47 | 0 | 0 | 0 | 0 0 0 0 0 0 |
| worker4 | 31 22 1 9 37 | 1.43 | engine 0.47, host 0.38, job 0.28, http 0.16 | 13 | 0.8 | 38 | 9 | 8 | 21,016 | 139 182 1 13 7 10 |
| worker5 | 34 21 1 25 19 | 1.64 | engine 0.45, host 0.41, job 0.28, encoder 0.19 | 35 | 0.7 | 44 | 8 | 12 | 30,461 | 246 190 7 26 26 11 |
| worker6 | 29 19 1 6 45 | 1.30 | engine 0.43, host 0.37, job 0.25, http 0.14 | 8 | 0.8 | 39 | 10 | 7 | 21,468 | 116 180 1 11 6 9 |
| worker7 | 36 22 1 1 40 | 1.58 | engine 0.53, host 0.40, job 0.31, http 0.17 | 12 | 1.0 | 38 | 9 | 7 | 20,874 | 243 182 2 13 8 10 |
| worker8 | 36 21 1 1 42 | 1.54 | engine 0.49, host 0.42, job 0.29, http 0.16 | 9 | 0.8 | 40 | 10 | 7 | 23,890 | 125 181 1 12 7 9 |
| worker9 | 33 20 1 3 43 | 1.47 | engine 0.47, host 0.41, job 0.26, http 0.16 | 12 | 0.8 | 41 | 10 | 7 | 26,196 | 256 181 2 12 8 9 |
| worker10 | 17 19 0 0 64 | 0.76 | engine 0.33, job 0.24, http 0.09, C2 0.02 | 2 | 0.8 | 94 | 10 | 3 | 0 | 152 179 0 0 0 9 |
| worker11 | 57 24 0 1 18 | 2.51 | host 0.79, encoder 0.57, engine 0.38, job 0.23 | 36 | 5.7 | 99 | 9 | 4 | 126,694 | 248 183 360 20 54 13 |
| worker12 | 37 22 1 1 40 | 1.62 | engine 0.48, host 0.42, job 0.27, http 0.16 | 17 | 1.0 | 44 | 9 | 5 | 29,952 | 231 182 3 13 10 10 |
| worker13 | 27 20 1 4 48 | 1.22 | engine 0.42, host 0.30, job 0.24, http 0.15 | 7 | 0.9 | 36 | 10 | 8 | 18,016 | 146 180 1 11 5 9 |
| worker14 | 35 22 1 1 41 | 1.57 | engine 0.54, host 0.37, job 0.32, http 0.19 | 14 | 1.1 | 35 | 9 | 6 | 16,224 | 129 182 1 13 7 10 |
| worker15 | 31 20 1 4 44 | 1.40 | engine 0.46, host 0.39, job 0.30, http 0.15 | 12 | 0.8 | 37 | 9 | 6 | 20,402 | 150 181 1 12 7 10 |
| worker16 | 30 21 1 2 46 | 1.32 | engine 0.44, host 0.35, job 0.29, http 0.15 | 9 | 0.5 | 35 | 9 | 6 | 17,946 | 118 181 1 11 6 9 |
| worker17 | 33 19 1 3 45 | 1.44 | engine 0.45, host 0.40, job 0.25, http 0.16 | 9 | 0.8 | 41 | 9 | 6 | 26,612 | 136 181 1 12 7 9 |
| worker18 | 24 20 1 1 54 | 1.05 | engine 0.46, job 0.27, http 0.15, host 0.08 | 4 | 0.4 | 29 | 10 | 6 | 2,059 | 107 180 1 11 2 9 |
| worker19 | 32 20 1 0 47 | 1.42 | engine 0.48, host 0.40, job 0.28, http 0.16 | 8 | 0.5 | 38 | 9 | 6 | 21,865 | 290 181 1 12 6 10 |
