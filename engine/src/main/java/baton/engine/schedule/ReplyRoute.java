package baton.engine.schedule;

/** Who needs a transaction's outcome: the worker that holds its piece, and its record's keeper. */
record ReplyRoute(int origin, int recordKeeper) {}
