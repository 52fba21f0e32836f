# A busy host is a pipeline

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 25 --rate 213000,560000 --seconds 3,5
bin/baton bench --workers 3 --scale 0.015 --bulk 100 --in-flight 30000 --profile all-hot --rate 90000,200000 --seconds 2,10
```

## The problem

At the peak of 293,000 sales a second, the hot event's thread ran for 89% of the time, and waited for a core for 8%. That is 9.8 µs a hot sale, of which the application's steps were 36%.
It decoded its own messages, and encoded too whenever little had come. It saw a new message only after a job of up to four batches, and its seals waited behind the encoding of a batch.

## The design

A third thread decodes and joins, and two take turns at encoding, whenever the host is busy. The host drives itself, one batch a job, so a delivery waits for one batch at most. It seals what has come before it runs the next batch, and seals bypass the encoders.
