import baton.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicInteger;

public class InitialiserWrites {
  static final List<String> PLUGINS = new ArrayList<>();
  static final AtomicInteger SERIALS = new AtomicInteger();
  static final int[] SIZES = new int[2];
  static int nextId;

  static int takeId() {
    return nextId++; // B018
  }

  static class Plugin {
    static final int ID = takeId();
    static final int SERIAL = SERIALS.incrementAndGet(); // B018

    static {
      PLUGINS.add("plugin"); // B018
      SIZES[0] = 1; // B018
    }
  }

  static class Rival {
    static final int ID = takeId();
    static final int SERIAL = SERIALS.incrementAndGet(); // B018
  }

  static class NeverUsed {
    static {
      PLUGINS.add("never");
    }
  }

  static class Coin {
    private static final List<Coin> MINTED = new ArrayList<>();
    static final List<Coin> ALL = Collections.unmodifiableList(MINTED);
    static final Coin PENNY = new Coin();

    Coin() {
      MINTED.add(this); // B018
    }
  }

  static class Foreign {
    static final Coin CENT = new Coin();
  }

  /** An enum's constructor cannot use its statics, so this is a common way round. */
  enum Colour {
    RED;

    private static class Index {
      static final Map<String, Colour> BY_NAME = new HashMap<>();

      static Colour find(String name) {
        return BY_NAME.get(name);
      }
    }

    Colour() {
      Index.BY_NAME.put(name(), this);
    }

    static Colour named(String name) {
      return Index.find(name);
    }
  }

  @Workflow
  public static String run() {
    String early = "" + PLUGINS + SIZES[0] + Coin.ALL.size() + Colour.named("RED");
    return early + Plugin.ID + Rival.ID + (Foreign.CENT == Coin.PENNY);
  }
}
