/** Arguments that only compute do not part a look-up from its call. Any others do. */
public class Main extends Boxes {
  record Wish(String key, int count) {
    Wish {
      count = count < 0 ? 1 / (count + 1) : count;
    }

    int half() {
      return count > 10 ? 10 : count / 2;
    }
  }

  record Noisy(int count) {
    Noisy {
      a().tick();
    }
  }

  interface Source {
    int next();
  }

  static class Counter implements Source {
    int drawn;

    @Override
    public int next() {
      return ++drawn;
    }
  }

  record Fixed(int next) implements Source {}

  static class Shelf extends Entity {
    int taken;

    Shelf(String key) {
      super(key);
    }

    int take(int count, boolean isFar) {
      return taken += isFar ? -count : count;
    }

    int take(Wish wish, java.time.Instant when) {
      return taken += wish.count();
    }

    int take(Noisy noisy) {
      return taken += noisy.count();
    }

    private int twice() {
      return 2 * taken;
    }

    @Workflow
    public int passOn(String key) {
      return Entity.get(Shelf.class, key).take(twice(), key().equals(key));
    }
  }

  @Workflow
  public static void open() {
    new Shelf("s");
    new Shelf("t");
  }

  @Workflow
  public static String accessorsAndBranches() {
    String out = "";
    for (String key : List.of("s", "none")) {
      for (Wish wish : Arrays.asList(new Wish("s", 4), new Wish(null, 40), null)) {
        String stage = "look-up";
        try {
          out += Entity.get(Shelf.class, key).take(wish.half(), !wish.key().equals(key + ""));
          stage = "done";
        } catch (NullPointerException e) {
          out += "null";
        } catch (NotFound e) {
          out += e.getMessage();
        } finally {
          out += stage + ";";
        }
      }
    }
    return out;
  }

  @Workflow
  public static String newRecords() {
    String out = "";
    for (String key : List.of("s", "none")) {
      for (int count : new int[] {3, -1}) {
        try {
          out += Entity.get(Shelf.class, key).take(new Wish(key, count), Request.time());
        } catch (RuntimeException e) {
          out += e.getClass().getSimpleName();
        }
        try {
          out += Entity.get(Shelf.class, key).take(new Noisy(count));
        } catch (NotFound e) {
          out += a().get();
        }
      }
    }
    return out;
  }

  @Workflow
  public static int oneImplementationHasAnEffect() {
    Counter counter = new Counter();
    for (Source source : List.of(new Fixed(1), counter)) {
      try {
        Entity.get(Shelf.class, "none").take(source.next(), false);
      } catch (NotFound e) {
        a().tick();
      }
    }
    return counter.drawn;
  }

  @Workflow
  public static String onePathSkipsTheCall() {
    boolean skips = a().pass(1) == 1;
    try {
      Shelf shelf = Entity.get(Shelf.class, "none");
      if (!skips) {
        shelf.take(1, true);
      }
      return "skipped";
    } catch (NotFound e) {
      return "missing";
    }
  }

  @Workflow
  public static String onePathCallsAnother() {
    boolean other = a().pass(1) == 1;
    Shelf known = Entity.get(Shelf.class, "s");
    try {
      Shelf shelf = Entity.get(Shelf.class, "none");
      return "" + (other ? known : shelf).take(1, true);
    } catch (NotFound e) {
      return "missing";
    }
  }

  @Workflow
  public static int onePathHasAnEffect() {
    boolean ticks = a().pass(1) == 1;
    Box box = a();
    try {
      Entity.get(Shelf.class, "none").take(ticks ? box.tick() : 0, true);
    } catch (NotFound e) {
      return box.get();
    }
    return -1;
  }

  // > Shelf/s.passOn ["t"]
  // > Shelf/s.passOn ["s"]
  // > aborts Shelf/s.passOn ["none"]

  interface Pollable {
    Object poll();
  }

  static class Backlog extends ArrayDeque<Object> implements Pollable {}

  static class Ones implements Pollable {
    @Override
    public Object poll() {
      return 1;
    }
  }

  @Workflow
  public static int aMethodOfTheJdkBehindAnInterface() {
    Backlog backlog = new Backlog();
    backlog.add(1);
    Pollable source = backlog;
    try {
      Entity.get(Box.class, "missing").add((Integer) source.poll());
    } catch (NotFound expected) {
      return backlog.size();
    }
    return -1;
  }
}
