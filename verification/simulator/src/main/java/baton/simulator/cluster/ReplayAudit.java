package baton.simulator.cluster;

import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.ReplayInput;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.Ordering.CutPoint;
import baton.engine.pending.PendingIndex;
import baton.engine.replay.ReplayOwner;
import baton.engine.replay.SerialReplay;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs a simulation's whole log again with a {@link SerialReplay}, on other owners and in little
 * memory. It must arrive at what the cluster's disks hold. Links are delayed at random, and the
 * replay often starts afresh from a snapshot that it has cut, as it would after a crash.
 */
final class ReplayAudit implements SerialReplay.Ports {
  /** Batches that one release ran, with their parts inline. */
  record Stretch(int release, List<LoggedBatch> batches) {}

  private final SplittableRandom random;
  private final EventLoop eventLoop;
  private final long fingerprintKey;
  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private final List<Overlay> overlays = new ArrayList<>();
  private final List<ReplayOwner> owners = new ArrayList<>();

  /** One to each owner, one from each, and last the replay's own jobs. */
  private final List<Queue<Runnable>> links = new ArrayList<>();

  private CutPoint reached = new CutPoint(0, 0, 0, 0);
  private SerialReplay replay;
  private boolean hasEnded;

  ReplayAudit(long seed, EventLoop eventLoop, long fingerprintKey) {
    random = new SplittableRandom(seed);
    this.eventLoop = eventLoop;
    this.fingerprintKey = fingerprintKey;
  }

  void check(List<Stretch> history, List<Program> releases, Map<StateKey, byte[]> disks) {
    for (Stretch stretch : history) {
      for (hasEnded = false; !hasEnded; ) {
        start(releases.get(stretch.release), stretch.batches);
        deliverAll();
      }
    }
    require(stored.keySet().equals(disks.keySet()), "a serial replay leaves other keys");
    stored.forEach(
        (key, value) ->
            require(Arrays.equals(value, disks.get(key)), "a serial replay differs on " + key));
  }

  private void start(Program program, List<LoggedBatch> batches) {
    int ownerCount = 1 + random.nextInt(4);
    long fullBytes = 64L << random.nextInt(10);
    overlays.clear();
    owners.clear();
    links.clear();
    for (int owner = 0; owner < ownerCount; owner++) {
      Overlay overlay = new Overlay(key -> stored.get(StateKey.decode(key)));
      overlays.add(overlay);
      owners.add(
          new ReplayOwner(
              program.entityTypes(),
              overlay,
              new PendingIndex(overlay),
              () -> overlay.unstoredBytes() > fullBytes));
    }
    while (links.size() <= 2 * ownerCount) {
      links.add(new ArrayDeque<>());
    }
    replay =
        new SerialReplay(
            program,
            Placement.even(ownerCount),
            snapshotOf(reached),
            batches.stream().filter(logged -> logged.endPosition() > reached.position()).toList(),
            1_024L << 2 * random.nextInt(7),
            this);
    replay.start();
  }

  private void deliverAll() {
    while (links.stream().anyMatch(link -> !link.isEmpty())) {
      if (links.get(random.nextInt(links.size())).poll() instanceof Runnable event) {
        event.run();
      }
    }
    require(replay == null, "a serial replay hangs");
  }

  @Override
  public void send(int owner, byte[] message) {
    Queue<Runnable> back = links.get(owners.size() + owner);
    links
        .get(owner)
        .add(
            () ->
                owners
                    .get(owner)
                    .answer(message)
                    .ifPresent(answer -> back.add(() -> replay.receive(answer))));
  }

  @Override
  public void read(Function<Log, ReplayInput> work, Consumer<ReplayInput> done) {
    links.getLast().add(() -> done.accept(work.apply(null))); // Inline parts need no log.
  }

  @Override
  public void run(Supplier<Runnable> work) {
    links.getLast().add(() -> work.get().run());
  }

  @Override
  public void paused(CutPoint at) {
    eventLoop.count("serial_replay_cuts", 1);
    cut(at);
    if (random.nextBoolean()) {
      links.getLast().add(replay::resume);
    } else {
      replay.close();
      replay = null;
    }
  }

  @Override
  public void ended(CutPoint at) {
    eventLoop.count("serial_replays", 1);
    cut(at);
    hasEnded = true;
    replay = null;
  }

  private void cut(CutPoint at) {
    require(links.stream().allMatch(Queue::isEmpty), "a replay stops with messages in flight");
    require(at.timeMillis() >= reached.timeMillis(), "time went back in a replay");
    reached = at;
    for (Overlay overlay : overlays) {
      for (Change change : overlay.cut()) {
        stored.compute(StateKey.decode(change.key()), (_, _) -> change.value());
      }
      overlay.dropOldestCut();
    }
  }

  private Snapshot snapshotOf(CutPoint at) {
    Snapshot first = Snapshot.first(fingerprintKey, 0);
    return new Snapshot(
        fingerprintKey,
        fingerprintKey,
        0,
        0,
        at.position(),
        at.timeMillis(),
        at.horizonMillis(),
        at.digest(),
        List.of(),
        first.streamOffsets(),
        first.base(),
        first.spare(),
        0,
        first.storedKinds(),
        List.of());
  }
}
