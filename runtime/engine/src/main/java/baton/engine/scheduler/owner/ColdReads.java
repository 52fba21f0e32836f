package baton.engine.scheduler.owner;

import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.state.HashedKey;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the messages whose keys must come from the disk while other threads fetch them, so that the
 * shard goes on with the rest. Each is a step of one open request that waits for its answer, so
 * later messages may overtake it, and admission bounds their number.
 */
public final class ColdReads {
  private static final int MAX_FETCHES = 4;
  private static final int KEYS_IN_A_FETCH = 128;

  /** Some messages, encoded again so that they keep no envelope alive, and the key of each. */
  public record Fetch(List<HashedKey> keys, ByteWriter messages) {}

  private final ArrayDeque<Fetch> waiting = new ArrayDeque<>();
  private int runningCount;

  void add(HashedKey key, ActorMessage message) {
    if (waiting.isEmpty() || waiting.getLast().keys().size() == KEYS_IN_A_FETCH) {
      waiting.add(new Fetch(new ArrayList<>(), new ByteWriter()));
    }
    waiting.getLast().keys().add(key);
    ActorCodec.write(waiting.getLast().messages(), message);
  }

  /** Returns null unless another may begin now. */
  public Fetch begin() {
    if (waiting.isEmpty() || runningCount == MAX_FETCHES) {
      return null;
    }
    runningCount++;
    return waiting.remove();
  }

  public void ended() {
    runningCount--;
  }
}
