package baton.testkit;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.steps.Host;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One runner, and the entities that live with it. */
final class InProcessWorker implements Host {
  private record Stretch(int fromMark, int toMark) {}

  /** A cell, and the stretches of the journal that the running transaction has charged to it. */
  private static final class Place extends Cell {
    final List<Stretch> stretches = new ArrayList<>();
    byte[] settled;

    Place(EntityName name) {
      super(name.type(), name.key());
    }
  }

  private final int number;
  private final InProcessCluster cluster;
  private final Runner runner;
  private final Runner.Parking parking;
  private final Map<EntityName, Place> live = new HashMap<>();
  private final Map<EntityName, Place> entered = new LinkedHashMap<>();
  private final Map<EntityName, Place> toAudit = new HashMap<>();
  private Function<EntityName, byte[]> pretended;
  private Place current;
  private int currentSinceMark;

  InProcessWorker(int number, Program program, InProcessCluster cluster) {
    this.number = number;
    this.cluster = cluster;
    this.runner = program.newRunner(this);
    this.parking = runner.newParking();
  }

  @Override
  public int worker() {
    return number;
  }

  @Override
  public Cell enter(EntityType type, String key) {
    EntityName name = new EntityName(type, key);
    if (cluster.home(name) != number) {
      return null;
    }
    reenter(null);
    if (!entered.containsKey(name)) {
      entered.put(name, pretended != null ? load(name, pretended.apply(name)) : livePlace(name));
    }
    reenter(entered.get(name));
    return current;
  }

  @Override
  public void reenter(Cell cell) {
    int mark = runner.undo().savepoint();
    if (current != null && mark > currentSinceMark) {
      current.stretches.add(new Stretch(currentSinceMark, mark));
    }
    current = (Place) cell;
    currentSinceMark = mark;
  }

  private Place livePlace(EntityName name) {
    Place place = live.computeIfAbsent(name, _ -> load(name, cluster.stored().get(name)));
    if (toAudit.put(name, place) == null && place.settled == null) {
      place.settled = encode(place);
    }
    return place;
  }

  private Place load(EntityName name, byte[] state) {
    Place place = new Place(name);
    place.settled = state;
    place.entity = state == null ? null : decode(name, state);
    return place;
  }

  Entity decode(EntityName name, byte[] state) {
    return runner.decode(name.type(), name.key(), state);
  }

  private byte[] encode(Place place) {
    return place.entity == null ? null : runner.encode(place.entity);
  }

  Outcome visit(
      EncodedRequest transaction, byte[] message, Function<EntityName, byte[]> pretended) {
    this.pretended = pretended;
    Outcome outcome =
        message == null
            ? runner.start(
                parking, transaction.facts(), transaction.requestId(), transaction.call())
            : runner.resume(parking, transaction.facts(), message.clone());
    reenter(null);
    return outcome;
  }

  Map<EntityName, byte[]> changes() {
    Map<EntityName, byte[]> changes = new HashMap<>();
    entered.forEach(
        (name, place) -> {
          if (!place.stretches.isEmpty() && (place.entity != null || name.type().isDeletable())) {
            changes.put(name, encode(place));
          }
        });
    return changes;
  }

  /** Undoes one entity after another, oldest first, since the engine may take any order. */
  void rewind() {
    parking.clear();
    for (Place place : entered.values()) {
      for (Stretch stretch : place.stretches.reversed()) {
        runner.undo().revert(stretch.fromMark(), stretch.toMark());
      }
      place.stretches.clear();
    }
    entered.clear();
  }

  /** Decoding need not keep every detail of the stored form, so a second decoding may decide. */
  private boolean isSettled(EntityName name, Place place) {
    byte[] now = encode(place);
    return Arrays.equals(place.settled, now)
        || (place.settled == cluster.stored().get(name)
            && Arrays.equals(encode(load(name, place.settled)), now));
  }

  /** Whatever has no stretch of journal left must be, byte for byte, as it was. */
  void finish(boolean unload) {
    toAudit.forEach(
        (name, place) -> {
          if (!place.stretches.isEmpty()) {
            place.settled = null;
            place.stretches.clear();
          } else if (!isSettled(name, place)) {
            throw new AssertionError(name + " changed, but the journal does not undo the change");
          }
        });
    toAudit.clear();
    entered.clear();
    parking.clear();
    runner.undo().clear();
    if (unload) {
      live.clear();
    }
  }
}
