/** Wherever the compiler takes a shortcut, the long way round must give the same. */
public class Main extends Boxes {
  interface Stocked {
    List<Integer> items();

    default int stock(Box from) {
      items().add(from.tick());
      items().add(from.next().tick());
      return items().size();
    }
  }

  static class Base extends Entity {
    int count = 1;

    Base(String key) {
      super(key);
    }
  }

  static final class Shelf extends Base implements Stocked, IntSupplier {
    int count = 2;
    private final List<Integer> items = new ArrayList<>();

    Shelf(String key) {
      super(key);
    }

    public List<Integer> items() {
      return items;
    }

    public int getAsInt() {
      return count += a().tick();
    }

    int roll(java.util.random.RandomGenerator random) {
      return random.nextInt(1000) + b().tick() + random.nextInt(1000);
    }

    int afterTravel(Shelf perhapsThis) {
      a().tick();
      return perhapsThis.stock(b());
    }
  }

  enum Way {
    ONCE {
      int go(Box box) {
        return box.tick();
      }
    },
    TWICE {
      int go(Box box) {
        return box.tick() * box.next().tick();
      }
    };

    abstract int go(Box box);
  }

  static final class Complaint extends RuntimeException {
    Complaint(Box box) {
      super("at " + box.tick() + " and " + box.next().tick());
    }
  }

  @Workflow
  public static String missingEntityIsNotAssigned() {
    Box box = a();
    try {
      box = Entity.get(Box.class, "nobody");
      box.tick();
    } catch (NotFound missing) {
      return box + missing.getMessage();
    }
    return "found";
  }

  @Workflow
  public static String missingEntityComesBeforeItsArguments() {
    int side = 0;
    try {
      Entity.get(Box.class, "nobody").add(side = 5);
    } catch (NotFound missing) {
      side += 100;
    }
    try {
      Entity.get(Box.class, "nobody").add(b().tick() / 0);
    } catch (NotFound missing) {
      side += 1000;
    }
    return side + " " + b().get();
  }

  static int addFrom(String key, List<Integer> amounts, int divisor) {
    Box box = Entity.get(Box.class, key);
    return box.add(amounts.get(0) / divisor);
  }

  static int addToEither(boolean looksUp, String key, int divisor) {
    return (looksUp ? Entity.get(Box.class, key) : a()).add(6 / divisor)
        + (!looksUp ? a() : Entity.get(Box.class, key)).add(6 / divisor);
  }

  @Workflow
  public static List<String> missingEntityComesBeforeArgumentsThatThrow() {
    List<String> seen = new ArrayList<>();
    for (String key : List.of("a", "nobody")) {
      for (int way = 0; way < 6; way++) {
        try {
          int added =
              way < 3
                  ? addFrom(key, way == 0 ? List.of() : List.of(8), way - 1)
                  : addToEither(way > 3, key, way % 2);
          seen.add("added " + added);
        } catch (NotFound | ArithmeticException | IndexOutOfBoundsException failure) {
          seen.add(failure instanceof IndexOutOfBoundsException ? "empty" : failure.getMessage());
        }
      }
    }
    return seen;
  }

  private static Box counted(String key, int[] calls) {
    calls[0]++;
    return Entity.get(Box.class, key);
  }

  static int halve(String key, int[] calls, int divisor) {
    return counted(key, calls).add(2 / divisor);
  }

  @Workflow
  public static String missingEntityBehindAHelper() {
    int[] calls = {0};
    String seen = "";
    for (String key : List.of("a", "nobody")) {
      try {
        seen += counted(key, calls).tick();
        seen += counted(key, calls) + "kept";
      } catch (NotFound missing) {
        seen += missing.getMessage();
      }
      try {
        seen += halve(key, calls, 0);
      } catch (NotFound | ArithmeticException failure) {
        seen += failure.getMessage();
      }
    }
    return seen + calls[0];
  }

  static int share(int divisor) {
    return 6 / divisor;
  }

  static int countedShare(int[] calls, int divisor) {
    calls[0] = calls[0] + 1;
    return share(divisor);
  }

  static int addShare(String key, int divisor) {
    return Entity.get(Box.class, key).add(share(divisor));
  }

  static int addCountedShare(String key, int[] calls, int divisor) {
    return Entity.get(Box.class, key).add(countedShare(calls, divisor));
  }

  @Workflow
  public static String missingEntityComesBeforeHelpersInItsArguments() {
    int[] calls = {0};
    String seen = "";
    for (String key : List.of("a", "nobody")) {
      for (int way = 0; way < 4; way++) {
        try {
          seen += way < 2 ? addShare(key, way) : addCountedShare(key, calls, way - 2);
        } catch (NotFound | ArithmeticException failure) {
          seen += failure.getMessage();
        }
      }
    }
    return seen + calls[0];
  }

  // > aborts
  @Workflow
  public static String lookupOutsideTheTry() {
    Box box = Entity.get(Box.class, "nobody");
    try {
      return box.name();
    } catch (NotFound missing) {
      return "caught";
    }
  }

  @Workflow
  public static String forEachNoticesChangesAsItsListDoes() {
    String seen = "";
    for (int removed = 0; removed < 3; removed++) {
      List<List<Integer>> lists =
          List.of(new ArrayList<>(List.of(0, 1, 2)), new LinkedList<>(List.of(0, 1, 2)));
      for (List<Integer> list : lists) {
        Integer victim = removed;
        try {
          list.forEach(
              number -> {
                if (a().tick() > 0 && number.equals(victim)) {
                  list.remove(victim);
                }
              });
        } catch (ConcurrentModificationException noticed) {
          seen += "!";
        }
        seen += list + "" + a().get();
      }
    }
    return seen;
  }

  @Workflow
  public static String insideTheEntity() {
    Shelf shelf = new Shelf(Request.id());
    Shelf other = new Shelf(Request.id() + "'");
    Stocked stocked = shelf;
    ((Base) shelf).count += 10;
    return stocked.stock(a())
        + " "
        + shelf.afterTravel(shelf)
        + shelf.afterTravel(other)
        + OptionalInt.empty().orElseGet(shelf)
        + ((Base) shelf).count
        + shelf.count;
  }

  @Workflow
  public static int oneGeneratorForTheWholeRequest() {
    return new Shelf(Request.id()).roll(Request.random()) + Request.random().nextInt(1000);
  }

  @Workflow
  public static String constantsAndExceptionsThatCall() {
    return Way.ONCE.go(a()) + " " + Way.TWICE.go(b()) + new Complaint(a()).getMessage();
  }

  static int dive(int levels) {
    return levels == 0 ? a().tick() : Stream.of(levels).mapToInt(n -> dive(n - 1)).sum() + 1;
  }

  @Workflow
  public static int deepBeneathTheJdk() {
    return dive(480);
  }
}
