/** A stored copy of a map's entry is its holder's own, unless somebody still has the map. */
public class Main extends Boxes {
  static class Parcel {
    int scans;
  }

  static class Depot extends Entity {
    Map<String, Parcel> byName = new HashMap<>(Map.of("x", new Parcel()));
    Map.Entry<String, Parcel> entry;

    Depot(String key) {
      super(key);
    }

    Map.Entry<String, Parcel> first() {
      return byName.entrySet().iterator().next();
    }

    Map<String, Parcel> release() {
      Map<String, Parcel> all = byName;
      byName = null;
      return all;
    }

    void drop() {
      byName = null;
    }

    void keep(Map.Entry<String, Parcel> given) {
      entry = given;
    }

    Map<String, Parcel> all() {
      return byName;
    }

    Map<String, Parcel> fresh() {
      return new HashMap<>(Map.of("y", new Parcel()));
    }

    void fetchFrom(Depot other) {
      byName = other.all();
      other.drop();
    }

    void takeFrom(Depot other, String how) {
      if (how.startsWith("seen") && other.all().isEmpty()) {
        return;
      }
      entry = other.first();
      switch (how) {
        case "dropped", "seen and dropped" -> other.drop();
        case "seen and given away" -> new Depot(how + " third").fetchFrom(other);
        case "another moved" -> {
          other.fresh().clear();
          other.drop();
        }
        case "moved" -> byName = other.release();
        case "shared" -> byName = other.byName;
        case "returned" -> {
          other.keep(entry);
          entry = null;
        }
        default -> {}
      }
    }

    int change(boolean replaces) {
      if (entry != null && replaces) {
        Stream.of(entry).forEach(held -> held.setValue(new Parcel()));
      }
      return entry == null ? 0 : ++entry.getValue().scans;
    }

    int scans() {
      return byName == null ? -1 : byName.get("x").scans;
    }
  }

  static class Courier extends Entity {
    Map.Entry<String, Parcel> entry;

    Courier(String key) {
      super(key);
    }

    /** The frame travels if the first call is remote, and then makes the map in no entity. */
    void deliver(Depot to) {
      to.drop();
      Map<String, Parcel> load = new HashMap<>(Map.of("x", new Parcel()));
      to.keep(load.entrySet().iterator().next());
    }

    void keep(Map.Entry<String, Parcel> given) {
      entry = given;
    }

    int scan() {
      return ++entry.getValue().scans;
    }
  }

  @Workflow
  public static void deliverAndTakeBack(String key) {
    Courier courier = new Courier(key);
    Depot depot = new Depot(key);
    courier.deliver(depot);
    courier.keep(depot.entry);
    depot.keep(null);
  }

  @Workflow
  public static int scan(String key) {
    return Entity.get(Courier.class, key).scan();
  }

  @Workflow
  public static void ship(String how) {
    new Depot(how + " to").takeFrom(new Depot(how + " from"), how);
  }

  @Workflow
  public static List<Integer> change(String how, boolean replaces) {
    Depot from = Entity.get(Depot.class, how + " from");
    Depot to = Entity.get(Depot.class, how + " to");
    Depot holder = how.endsWith("away") ? Entity.get(Depot.class, how + " third") : from;
    return List.of(to.change(replaces), from.change(replaces), to.scans(), holder.scans());
  }

  // > Main.ship ["dropped"]
  // > Main.change ["dropped", false]
  // > Main.change ["dropped", true]
  // > Main.ship ["kept"]
  // > shares Main.change ["kept", false]
  // > shares Main.change ["kept", true]
  // > Main.ship ["moved"]
  // > shares Main.change ["moved", false]
  // > shares Main.change ["moved", true]
  // > Main.ship ["shared"]
  // > shares Main.change ["shared", false]
  // > shares Main.change ["shared", true]
  // > Main.ship ["returned"]
  // > shares Main.change ["returned", false]
  // > shares Main.change ["returned", true]
  // > Main.ship ["seen and dropped"]
  // > Main.change ["seen and dropped", false]
  // > Main.change ["seen and dropped", true]
  // > Main.ship ["another moved"]
  // > Main.change ["another moved", false]
  // > Main.change ["another moved", true]
  // > Main.ship ["seen and kept"]
  // > shares Main.change ["seen and kept", false]
  // > shares Main.change ["seen and kept", true]
  // > Main.ship ["seen and given away"]
  // > shares Main.change ["seen and given away", false]
  // > shares Main.change ["seen and given away", true]
  // > Main.deliverAndTakeBack ["c"]
  // > Main.scan ["c"]
}
