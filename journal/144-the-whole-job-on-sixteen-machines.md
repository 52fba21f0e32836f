# The whole job on sixteen machines

## The questions

[The runs so far](142-sixteen-machines.md) were of 8 s, with a twentieth of the buyers. One host cannot answer these, since it has half the cores, no round trips, and one disk and power supply:

1. **Does 200,000 a second hold for 60 s at scale 1, and at what p99?** Which stage sets it?
2. **What do `onsale-long` and a storm of reads get** when each hop takes a millisecond?
3. **What do three zones cost,** 2 ms further apart, and how long does the loss of one stop sales?
4. **Does the main job keep every promise** while separate machines lose power, are cut off and are destroyed?
5. **Do relays and frequent frames help on a real network,** where each packet costs processor time, or only add load?
6. **With a billion objects,** does the sale keep its rate, and how long do a restart and a lost disk take?
