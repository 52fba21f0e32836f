package hostel;

import baton.Run;
import baton.Workflow;
import java.time.Duration;
import java.util.List;

/** Works through the queue of its bookings' outcomes for ever. Its digest depends on each one, and on their order. */
public final class Clerk extends Run<Void> {
  private int unread;
  private int digest;

  Clerk(String key) {
    super(key);
  }

  @Workflow
  public static void hire(String key) {
    new Clerk(key).start();
  }

  @Workflow(readOnly = true)
  public List<Integer> tally() {
    return List.of(unread, digest);
  }

  void ring() {
    unread++;
  }

  @Override
  protected Void run() {
    while (true) {
      await("bell", () -> unread > 0);
      for (String outcome : Shelves.take(key(), null, null, false, 50, false)) {
        digest = 31 * digest + outcome.hashCode();
        unread--;
      }
      sleep("break", Duration.ofMillis(100));
    }
  }
}
