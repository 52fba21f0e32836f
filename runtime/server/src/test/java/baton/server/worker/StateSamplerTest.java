package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StateSamplerTest {
  private static final byte[] KEPT = new StateKey("Member", "kept").encode(Partitioner.UNKEYED);
  private static final byte[] ERASED = new StateKey("Member", "erased").encode(Partitioner.UNKEYED);

  private static final WorkerStatus QUIET =
      new WorkerStatus(
          WorkerStatus.Phase.SERVING,
          1,
          1,
          List.of(),
          List.of(),
          "",
          Map.of(),
          Map.of(),
          List.of(),
          List.of(),
          Map.of(),
          List.of());

  /** The worker that asks may have purged its files, and would write the key to them again. */
  @Test
  @Timeout(120)
  void aKeyThatWasDeletedSinceTheScanIsNotGiven() {
    ClusterMember self = new ClusterMember("a", "a", "", 1);
    Roster roster =
        new Roster(0, PlacementPlanner.afterFailure(Optional.empty(), List.of(self)), null);
    StateSampler.View view =
        new StateSampler(diskThatDeletesAfterAScan(), () -> QUIET, self, (_, _) -> {})
            .viewOf(roster, Partitioner.UNKEYED);

    List<StateSampler.Keys> keys;
    do {
      keys = view.keys().items();
    } while (keys.isEmpty());

    assertThat(keys).flatMap(StateSampler.Keys::some).containsExactly("kept");
  }

  private static Disk diskThatDeletesAfterAScan() {
    Disk.Scan scan =
        new Disk.Scan() {
          @Override
          public boolean advance(Consumer<Change> visitor) {
            visitor.accept(new Change(KEPT, new byte[1]));
            visitor.accept(new Change(ERASED, new byte[1]));
            return false;
          }

          @Override
          public void cancel() {}
        };
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "scan" -> scan;
                  case "read" -> Arrays.equals((byte[]) arguments[0], KEPT) ? new byte[1] : null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
