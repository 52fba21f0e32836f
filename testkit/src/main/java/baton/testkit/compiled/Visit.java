package baton.testkit.compiled;

/** A message on its way to a worker. The first visit of a transaction has none. */
record Visit(Worker worker, byte[] message) {}
