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
 *
 * <p>A host's ask must keep its order with the loans of its object, so it waits in its {@link Home}
 * instead. The room that a host sets aside for each bounds their number.
 */
public final class ColdReads {
  private static final int MAX_FETCHES = 4;
  private static final int KEYS_IN_A_FETCH = 128;

  /**
   * Some keys, and all that waits for them.
   *
   * @param messages encoded again, so that they keep no envelope alive
   * @param asked the homes in which asks wait
   */
  public record Fetch(List<HashedKey> keys, ByteWriter messages, List<Home> asked) {}

  private final ArrayDeque<Fetch> waiting = new ArrayDeque<>();
  private int runningCount;

  void add(HashedKey key, ActorMessage message) {
    ActorCodec.write(fetchWith(key).messages(), message);
  }

  void addAsked(Home home) {
    fetchWith(home.storedKey).asked().add(home);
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

  private Fetch fetchWith(HashedKey key) {
    if (waiting.isEmpty() || waiting.getLast().keys().size() == KEYS_IN_A_FETCH) {
      waiting.add(new Fetch(new ArrayList<>(), new ByteWriter(), new ArrayList<>()));
    }
    waiting.getLast().keys().add(key);
    return waiting.getLast();
  }
}
