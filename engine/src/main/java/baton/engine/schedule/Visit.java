package baton.engine.schedule;

import baton.steps.EntityType;
import baton.steps.Outcome;

/** One hop of a transaction: the message that brought it to this worker, and what came of it. */
final class Visit {
  sealed interface Input {
    default int sizeBytes() {
      return switch (this) {
        case Start start -> start.call.length;
        case Call call -> call.message.length;
        case Return answer -> answer.message.length;
      };
    }
  }

  record Start(String requestId, byte[] call) implements Input {}

  record Call(EntityType type, String key, byte[] message) implements Input {}

  record Return(byte[] message) implements Input {}

  static final int NOBODY = -1;

  /** An abort is a hop too, which goes to every worker and is retracted like any other. */
  static final int EVERYONE = -2;

  /** Its place in the transaction's chain, from zero. */
  final int hop;

  Input input;

  /** Of the last run, even if that has been rewound: it is what the other workers were told. */
  Outcome outcome;

  int sentTo = NOBODY;
  Visit next;

  /** It has run, and has not been rewound since. */
  boolean hasRun;

  int runNumber;

  /** The hop from which its stay must run again, to rebuild the frames that it found parked. */
  int restartHop;

  Visit(int hop, Input input) {
    this.hop = hop;
    this.input = input;
  }

  void killTouches() {
    hasRun = false;
    runNumber++;
  }
}
