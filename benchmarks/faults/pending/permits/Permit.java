package permits;

import baton.Cancelled;
import baton.Effect;
import baton.Entity;
import baton.Run;
import baton.Workflow;
import java.time.Duration;

/**
 * Waits for a timer, a signal and an answer. The scenario replaces IS_EDITED with false for the first
 * version, with true for the second, and with a test of the time for the one program that judges both.
 */
public final class Permit extends Run<String> {
  public record Check(int number) implements Effect<Integer> {}

  /** Counts the endings of the permits whose numbers have one remainder. */
  public static final class Register extends Entity {
    static final int COUNT = 64;

    private long endings;
    private long sumOfNumbers;

    Register(String key) {
      super(key);
    }

    @Workflow
    public static void open() {
      for (int i = 0; i < COUNT; i++) {
        new Register("" + i);
      }
    }

    @Workflow
    public long[] totals() {
      return new long[] {endings, sumOfNumbers};
    }

    void record(int number) {
      endings++;
      sumOfNumbers += number;
    }
  }

  private final int number;
  private final int timerMillis;
  private String signature;

  Permit(String key, int number, int timerMillis) {
    super(key);
    this.number = number;
    this.timerMillis = timerMillis;
  }

  @Workflow
  public static void apply(int number, int timerMillis) {
    new Permit("" + number, number, timerMillis).start();
  }

  @Workflow
  public void sign(String name) {
    signature = name;
  }

  @Workflow
  public String outcome() {
    return result().orElse(null);
  }

  @Override
  protected String run() {
    long stamp = 3L * number;
    String draft = "draft " + number;
    try {
      sleep("timer", Duration.ofMillis(timerMillis));
      await(IS_EDITED ? "signature" : "signal", () -> signature != null);
    } catch (Cancelled withdrawn) {
      return "withdrawn";
    }
    int answer = check();
    if (IS_EDITED) {
      sleep("pause", Duration.ZERO);
    }
    Entity.get(Register.class, "" + number % Register.COUNT).record(number);
    return IS_EDITED ? stamp + " " + signature + " " + answer : draft + stamp;
  }

  /* MIGRATIONS */

  private int check() {
    int before = signature.length();
    return before + await("answer", ask(new Check(number)));
  }
}
