/** What only one entity holds at the commit is that entity's to change, wherever it came from. */
public class Main extends Boxes {
  static class Parcel {
    int scans;
    final int[] history = new int[1];
  }

  static class Depot extends Entity {
    final Deque<Parcel> queue = new ArrayDeque<>(List.of(new Parcel(), new Parcel()));
    final Set<Parcel> seen = new HashSet<>();
    final Map<String, Parcel> byName = new TreeMap<>(Map.of("x", new Parcel()));
    Map.Entry<String, Parcel> entry;

    Depot(String key) {
      super(key);
    }

    void take(Parcel parcel) {
      queue.add(parcel);
    }

    void remember(Parcel parcel) {
      seen.add(parcel);
      queue.add(parcel);
    }

    int weigh(Parcel parcel) {
      return parcel.scans;
    }

    Parcel release() {
      return queue.poll();
    }

    int make(Depot other, boolean keeps) {
      Parcel parcel = new Parcel();
      other.take(parcel);
      if (keeps) {
        queue.add(parcel);
      }
      return parcel.scans;
    }

    void copyEntry(Depot other) {
      entry = other.firstEntry();
    }

    Map.Entry<String, Parcel> firstEntry() {
      return byName.entrySet().iterator().next();
    }

    @Workflow
    public String scan() {
      for (Parcel parcel : queue) {
        parcel.history[0] = ++parcel.scans;
      }
      byName.get("x").scans++;
      return queue.stream().map(parcel -> parcel.scans + " " + seen.contains(parcel)).toList().toString();
    }
  }

  @Workflow
  public static int ship(String way, boolean fails) {
    Depot from = Entity.find(Depot.class, "from-" + way).orElseGet(() -> new Depot("from-" + way));
    Depot to = Entity.find(Depot.class, way).orElseGet(() -> new Depot(way));
    Parcel parcel = new Parcel();
    switch (way) {
      case "new" -> to.take(parcel);
      case "twice" -> List.of(to, to).forEach(depot -> depot.take(parcel));
      case "both" -> List.of(from, to).forEach(depot -> depot.take(parcel));
      case "key" -> to.remember(parcel);
      case "moved" -> to.take(from.release());
      case "peeked" -> to.take(from.queue.peek());
      case "entry" -> to.copyEntry(from);
      default -> from.make(to, way.equals("kept"));
    }
    return from.weigh(parcel) + a().failIf(fails);
  }

  // > Main.ship ["new", false]
  // > Depot/new.scan
  // > Main.ship ["twice", false]
  // > Depot/twice.scan
  // > Main.ship ["key", false]
  // > Depot/key.scan
  // > Main.ship ["moved", false]
  // > aborts Main.ship ["moved", true]
  // > Depot/moved.scan
  // > Depot/from-moved.scan
  // > Main.ship ["made", false]
  // > Depot/made.scan
  // > Depot/from-made.scan

  // > Main.ship ["both", false]
  // > forbidden Depot/both.scan
  // > forbidden Depot/from-both.scan
  // > Main.ship ["peeked", false]
  // > forbidden Depot/peeked.scan
  // > forbidden Depot/from-peeked.scan
  // > Main.ship ["kept", false]
  // > forbidden Depot/kept.scan
  // > forbidden Depot/from-kept.scan
  // > Main.ship ["entry", false]
  // > forbidden Depot/from-entry.scan
}
