package baton.engine.schedule;

import baton.steps.bytes.ByteReader;

/** The first byte of a message between schedulers. {@link Outbox} has the formats. */
enum Kind {
  // To one worker.
  START,
  CALL,
  RETURN,
  CLAIM,
  LOOKUP,
  INSPECT,
  SCOUT,
  LOAN,
  HOMECOMING,
  BELONGING,
  GIVE_BACK,
  RECALL,
  RECORD,
  OUTCOME,
  REPLY,

  // To everyone.
  RETRACTION,
  ABORT,
  DUPLICATE,
  WANDERER,
  REPLICA;

  private static final Kind[] ALL = values();

  static Kind readFrom(ByteReader in) {
    return ALL[in.readBelow(ALL.length)];
  }
}
