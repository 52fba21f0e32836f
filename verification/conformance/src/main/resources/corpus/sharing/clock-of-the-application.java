// ! may be refused
/** A clock looks like one of the immutable values of java.time, but may hold what changes. */
public class Main extends Boxes {
  static class Dial extends Clock {
    final List<Long> readings;

    Dial(List<Long> readings) {
      this.readings = readings;
    }

    @Override
    public ZoneId getZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
      return this;
    }

    @Override
    public Instant instant() {
      readings.add(0L);
      return Instant.EPOCH;
    }
  }

  static class Keeper extends Entity {
    List<Long> kept;

    Keeper(String key) {
      super(key);
    }

    void keep(List<Long> readings) {
      kept = readings;
    }

    int count() {
      return kept.size();
    }
  }

  static Clock clockOf(List<Long> readings) {
    return new Dial(readings);
  }

  // > shares
  @Workflow
  public static int run() {
    Keeper keeper = new Keeper(Request.id());
    List<Long> readings = new ArrayList<>();
    Clock clock = clockOf(readings);
    keeper.keep(readings);
    clock.instant();
    return keeper.count();
  }
}
