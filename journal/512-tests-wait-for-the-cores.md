# Tests of real processes wait for the cores

CI failed once in `TopicOnKafkaTest`, on a host where the whole run took 50 minutes and not 33, and that class 126 s and not 34. A log node missed its heartbeats, and the election cut short an append.

Two things were wrong.

- **The test** called `finishUpgrade` once, where a leader tries again and where its other appends did too. It now tries again, with the same assertions.
- **The runner** started ten clusters at once because the machine said that it had 32 cores, and other tenants may have had half of them.

Fewer lanes would slow every quiet run, and a retry of failed tests would hide real faults. So half of the lanes are always open, and the others start a test of real processes only while fewer threads are runnable than there are cores.
The gain has not been measured, since such a host cannot be had on demand.
