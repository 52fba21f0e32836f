package freight;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Objects that pass from one entity to another, or come back to their own. No two entities hold one
 * at a commit, so each is thawed then, and can be changed by the next request.
 */
public final class Freight {
  static final class Parcel {
    int scans;
    final int[] history = new int[1];
  }

  static final class Crate {
    final List<Parcel> parcels = new ArrayList<>(List.of(new Parcel()));
  }

  public static final class Depot extends Entity {
    private final List<List<Parcel>> crates = new ArrayList<>();
    private final Set<Parcel> loose = new HashSet<>();
    private Parcel nextParcel = new Parcel();
    private Crate nextCrate = new Crate();

    Depot(String key) {
      super(key);
    }

    Parcel releaseParcel() {
      Parcel released = nextParcel;
      nextParcel = new Parcel();
      return released;
    }

    Crate releaseCrate() {
      Crate released = nextCrate;
      nextCrate = new Crate();
      return released;
    }

    <T> T inspect(T thing) {
      return thing;
    }

    @Workflow
    public void fetchParcel(Depot other) {
      loose.add(other.releaseParcel());
    }

    @Workflow
    public void fetchCrate(Depot other) {
      crates.add(other.releaseCrate().parcels);
    }

    @Workflow
    public void consult(Depot other) {
      if (!crates.isEmpty()) {
        loose.add(other.inspect(crates.getLast()).getFirst());
      }
    }

    @Workflow
    public int scan(Depot other) {
      int sum = other.inspect(++nextParcel.scans);
      for (List<Parcel> crate : crates) {
        Parcel parcel = crate.getFirst();
        sum += ++parcel.history[0] + (loose.contains(parcel) ? 100 : 0);
      }
      for (Parcel parcel : loose) {
        sum += ++parcel.scans + parcel.history[0];
      }
      return sum;
    }
  }

  @Workflow
  public static void open(int depots) {
    for (int number = 0; number < depots; number++) {
      new Depot("d" + number);
    }
  }
}
