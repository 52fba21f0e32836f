package kestrel;

import baton.Index;
import baton.Request;
import baton.Run;
import baton.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** A queue of any length, which admits buyers to a sale at a fixed rate. It has its event's key. */
public final class WaitingRoom extends Run<Void> {
  private static final Index<Buyer> QUEUE = Index.named("queue");

  // These two are grouped by buyer, so that a million people who keep asking do not touch the room.
  private static final Index<Long> NUMBERS = Index.named("queueNumbers");
  private static final Index<Instant> PASSES = Index.named("passes");

  private static final int MAX_PER_SECOND = 1_000;

  private final int perSecond;
  private long joined;
  private long admitted;

  WaitingRoom(String key, int perSecond) {
    super(key);
    this.perSecond = perSecond;
  }

  @Workflow
  public static WaitingRoom open(Event event, int perSecond) {
    if (perSecond < 1 || perSecond > MAX_PER_SECOND) {
      throw new IllegalArgumentException("a room admits 1 to " + MAX_PER_SECOND + " a second");
    }
    WaitingRoom room = new WaitingRoom(event.key(), perSecond);
    room.start();
    return room;
  }

  /** Returns the buyer's number. Joining twice throws {@code AlreadyExists}. */
  @Workflow
  public long join(Buyer buyer) {
    long number = joined + 1;
    NUMBERS.of(buyer).add(this, number);
    QUEUE.of(this).put(number, buyer);
    joined = number;
    return number;
  }

  /** Empty while the buyer must wait. */
  @Workflow(readOnly = true)
  public static Optional<Instant> admittedAt(WaitingRoom room, Buyer buyer) {
    return PASSES.of(buyer).find(room);
  }

  /** It ends only if it is cancelled. */
  @Override
  protected Void run() {
    while (true) {
      await("somebody", () -> admitted < joined);
      for (Buyer buyer : QUEUE.of(this).all().take(perSecond)) {
        PASSES.of(buyer).put(this, Request.time());
        admitted++;
      }
      sleep("second", Duration.ofSeconds(1));
    }
  }
}
