package baton.testkit;

/** A message on its way to a worker. The first visit of a transaction has none. */
record Visit(InProcessWorker worker, byte[] message) {}
