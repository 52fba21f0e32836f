package errands;

import baton.Answer;
import baton.Cancelled;
import baton.Deletable;
import baton.Effect;
import baton.Entity;
import baton.Request;
import baton.Run;
import baton.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs that wait in every way, start children, fail now and then and are deleted, under few keys
 * that are used again. Everything that depends on a position ends up in the state of a busy desk.
 */
public final class Errands {
  public record Question(int number) implements Effect<Integer> {}

  public record Notice(String text) implements Effect<Void> {}

  public static final class Desk extends Entity {
    private int digest;

    Desk(String key) {
      super(key);
    }

    int record(String event) {
      return digest = 31 * digest + (event + Request.id()).hashCode();
    }
  }

  public static final class Errand extends Run<List<Integer>> implements Deletable {
    private final List<Integer> hints = new ArrayList<>();
    private final int millis;
    private int reports;

    Errand(String key, int millis) {
      super(key);
      this.millis = millis;
    }

    @Override
    protected Duration keepFor() {
      return Duration.ofMillis(millis / 2);
    }

    @Override
    protected List<Integer> run() {
      List<Integer> found = new ArrayList<>();
      Answer<Integer> early = ask(new Question(millis));
      try {
        for (int round = 0; round <= millis % 2; round++) {
          found.add(gather(round));
        }
        new Helper(key() + Request.id(), key(), millis % 50).start();
        await("helper", Request.time().plusMillis(1_000), () -> reports > 0);
        refuseCancel();
        found.add(await("early", early));
        return found;
      } catch (Cancelled cancelled) {
        await("apology", ask(new Notice(key() + found)));
        throw cancelled;
      } finally {
        desk(millis).record(key() + found);
      }
    }

    private int gather(int round) {
      int before = desk(round).record(key());
      if (await("hints", Request.time().plusMillis(millis), () -> hints.size() >= 2)) {
        hints.clear();
      }
      if (Request.random().nextInt(8) == 0) {
        throw new IllegalStateException("not now");
      }
      sleep("pause", Duration.ofMillis(millis % 3 * 20L));
      return before ^ desk(before).record(key());
    }

    @Workflow
    public int hint(int number) {
      hints.add(number);
      if (number % 11 == 0) {
        throw new IllegalArgumentException("useless");
      }
      return desk(number).record(waitingAt() + result());
    }

    @Workflow
    @Override
    public boolean cancel() {
      return super.cancel();
    }

    void report() {
      reports++;
    }
  }

  /** It holds its parent's key, since that may be deleted, and even made again, before it reports. */
  public static final class Helper extends Run<Void> {
    private final String parent;
    private final int millis;

    Helper(String key, String parent, int millis) {
      super(key);
      this.parent = parent;
      this.millis = millis;
    }

    @Override
    protected Void run() {
      sleep("work", Duration.ofMillis(millis));
      Entity.find(Errand.class, parent).ifPresent(Errand::report);
      return null;
    }
  }

  @Workflow
  public static void open() {
    for (int i = 0; i < 3; i++) {
      new Desk("d" + i);
    }
  }

  @Workflow
  public static String begin(String key, int millis) {
    Errand errand = new Errand(key, millis);
    errand.start();
    return errand.waitingAt();
  }

  private static Desk desk(int number) {
    return Entity.get(Desk.class, "d" + Math.floorMod(number, 3));
  }
}
