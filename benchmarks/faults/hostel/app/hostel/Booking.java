package hostel;

import baton.Answer;
import baton.Cancelled;
import baton.Deletable;
import baton.Effect;
import baton.Request;
import baton.Run;
import baton.Workflow;
import java.time.Duration;
import java.time.Instant;

/**
 * Waits in each of the four ways, and compensates if it is cancelled. The scenario replaces
 * IS_EDITED with false or true. The edit renames a wait, adds one, and mends a stretch that throws.
 */
public final class Booking extends Run<String> implements Deletable {
  public record Quote(String booking) implements Effect<Integer> {}

  public record Charge(int price) implements Effect<Integer> {}

  public record Undo(int price) implements Effect<Integer> {}

  private final Clerk clerk;
  private final int napMillis;
  private final int patienceMillis;
  private String signature;

  Booking(String key, Clerk clerk, int napMillis, int patienceMillis) {
    super(key);
    this.clerk = clerk;
    this.napMillis = napMillis;
    this.patienceMillis = patienceMillis;
  }

  @Workflow
  public static void open(String key, Clerk clerk, int napMillis, int patienceMillis) {
    new Booking(key, clerk, napMillis, patienceMillis).start();
  }

  @Workflow
  public String sign(String name) {
    signature = name;
    return waitingAt();
  }

  @Workflow
  @Override
  public boolean cancel() {
    return super.cancel();
  }

  @Override
  protected Duration keepFor() {
    return Duration.ofMinutes(1);
  }

  @Override
  protected String run() {
    long opened = Request.time().toEpochMilli();
    Answer<Integer> quote = ask(new Quote(key()));
    try {
      sleep("nap", Duration.ofMillis(napMillis));
      Instant deadline = Request.time().plusMillis(patienceMillis);
      if (!await(IS_EDITED ? "signature" : "signal", deadline, () -> signature != null)) {
        return report("expired " + opened);
      }
      int price = await("quote", quote);
      refuseCancel();
      int receipt = await("charge", ask(new Charge(price)));
      if (IS_EDITED) {
        sleep("rest", Duration.ZERO);
      }
      String outcome = report(signature + " " + opened + " " + price + " " + receipt);
      if (!IS_EDITED && receipt % 100 == 0) {
        throw new IllegalStateException("a round receipt");
      }
      return outcome;
    } catch (Cancelled cancelled) {
      int price = await("late quote", quote);
      int refund = await("undo", ask(new Undo(price)));
      report("undone " + refund);
      throw cancelled;
    }
  }

  /* MIGRATIONS */

  private String report(String outcome) {
    Shelves.put(clerk.key(), Request.time().toEpochMilli() + "/" + key(), outcome);
    clerk.ring();
    return outcome;
  }
}
