package freight;

import baton.*;
import java.util.*;

/** The static workflows. */
public final class Freight {
  private Freight() {}

  @Workflow
  public static String open(String kind, String key) {
    Entity made =
        switch (kind) {
          case "depot" -> new Depot(key);
          case "truck" -> new Truck(key);
          default -> new Counter(key);
        };
    return made.toString();
  }

  /** Every key but the first depends on the counter's value. */
  @Workflow
  public static String ship(Counter counter, int trucks) {
    int number = counter.next();
    Parcel previous = Entity.find(Parcel.class, counter.key() + "-" + (number - 1)).orElse(null);
    Truck truck = Entity.get(Truck.class, "t" + number * 7919L % trucks);
    try {
      return number + " " + new Parcel(counter.key() + "-" + number, previous, truck).stamp;
    } catch (ArithmeticException e) {
      if (truck.trail % 2 == 0) throw e;
      return e.getMessage();
    }
  }

  @Workflow
  public static List<String> trace(Counter counter, int steps) {
    List<String> seen = new ArrayList<>();
    Parcel parcel = Entity.get(Parcel.class, counter.key() + "-" + (counter.issued() - 1));
    for (; parcel != null && seen.size() < steps; parcel = parcel.previous) {
      seen.add(parcel.request + ":" + parcel.scans++);
    }
    return seen;
  }

  @Workflow
  public static String claim(String name, Truck truck, boolean quietly) {
    truck.mark(1);
    try {
      return new Parcel(name, null, truck).show();
    } catch (AlreadyExists e) {
      if (!quietly) throw e;
      return "taken " + Entity.get(Parcel.class, name).show();
    }
  }

  @Workflow
  public static long convoy(List<String> keys, Depot depot, boolean fail) {
    long carried = 0;
    for (String key : keys) {
      try {
        carried = Entity.get(Truck.class, key).mark(carried);
      } catch (NotFound e) {
        carried++;
      }
    }
    carried += depot.note(carried);
    if (fail) throw new IllegalStateException("convoy " + carried);
    return carried;
  }

  @Workflow
  public static long hand(Truck from, Truck to) {
    to.trail += from.trail++ >>> 3;
    if ((to.trail & 31) == 0) throw new IllegalStateException("dropped " + to.trail);
    return from.mark(to.trail);
  }
}
