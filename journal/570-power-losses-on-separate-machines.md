# Power losses on separate machines

## The question

On one host, all nodes share a kernel and a clock, and a loss of power is imitated with loop devices. The commit by majority answers once two disks have synced, and has met only that imitation.
Does the main job's record still equal a serial run when separate machines lose their unsynced writes, are cut off, or are destroyed? Three log nodes, eight workers and a driver are enough to ask.
