package baton.server.archive;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.steps.program.Program;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** All that a log or a backup still holds of one history, from its oldest usable base on. */
public interface Past {
  /** Some consecutive batches. */
  interface Input {
    /** Gives them with their parts inline. It announces the size of each read before making it. */
    List<LoggedBatch> read(LongConsumer bytes);
  }

  /** Nothing is read until it is asked for, which any thread may do at any time. */
  interface Visitor {
    /** The changes so far lead up to this snapshot. */
    void cut(Snapshot snapshot);

    /** Batches after the last cut. */
    default void input(Input input) {}

    /** A chunk of the base, or of the delta that the next cut ends. */
    default void changes(BitSet partitions, int plainBytes, Supplier<byte[]> chunk) {}
  }

  /**
   * Whether the changes of a visit give that snapshot's state. A base is read from changing disks,
   * so they do not until it is whole.
   */
  boolean isExactAt(Snapshot snapshot);

  /** Whether acknowledged requests may follow its end, which only a worker can settle. */
  boolean hasUnsettledEnd();

  /** The base, and then each cut with the input and the delta that follow it. Input may be gone. */
  void visit(Visitor visitor) throws IOException;

  /** The code that ran that position. Any thread may ask. */
  byte[] jarAt(long position);

  /** The same, loaded. It is quick while the positions are of one release. */
  Program programAt(long position);
}
