package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.membership.JoinBans;
import baton.engine.cluster.membership.Reconfigurator;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.DeferredEvents;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerSender;
import baton.engine.state.Partitioner;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The steps of an upgrade from version 15 to version 16, one worker at a time. */
class ClusterVersionTest {
  private final List<Object> addressesSentTo = new ArrayList<>();
  private long nanos;
  private boolean isAskedToRaise;

  @Test
  void itRisesOnlyOnceEveryExpectedWorkerSupportsIt() {
    assertThat(roster(16, 15, 16).obstacleToRise(3).orElseThrow())
        .contains("too new for worker-1.");
    assertThat(roster(16, 16).obstacleToRise(3).orElseThrow()).contains("2 of the 3 workers");
    assertThat(roster(16, 16, 16).obstacleToRise(3)).isEmpty();
    assertThatThrownBy(() -> roster(16, 15).withVersion(16)).hasMessageContaining("version 16");
  }

  @Test
  void aLeaderPlansANewGenerationToRaiseItOnlyWhenAsked() {
    assertThat(planOf(roster(16, 16), Optional.empty())).isEmpty();

    isAskedToRaise = true;
    assertThat(planOf(roster(16, 16), Optional.empty()).orElseThrow().version()).isEqualTo(16);
    assertThat(planOf(roster(16, 15), Optional.empty())).isEmpty();
    assertThat(planOf(roster(16, 16).withVersion(16), Optional.empty())).isEmpty();
    assertThat(planOf(roster(16, 16), Optional.empty()).orElseThrow().members())
        .isEqualTo(roster(16, 16).members());
  }

  @Test
  void anOlderWorkerMayComeBackOnlyUntilItHasRisen() {
    ClusterMember older = member(9, 15);

    planOf(roster(16, 16).withVersion(16), Optional.of(older));
    assertThat(addressesSentTo).isEmpty();

    planOf(roster(16, 15), Optional.of(older));
    assertThat(addressesSentTo).as("asked to warm up").contains(older.address());
  }

  /** Lets the leader of that roster plan for two seconds. */
  private Optional<Roster> planOf(Roster roster, Optional<ClusterMember> joiner) {
    Platform platform =
        (Platform)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("send")) {
                    addressesSentTo.add(arguments[0]);
                  }
                  return method.getName().equals("monotonicNanos") ? nanos : 0L;
                });
    WorkerClock clock = new WorkerClock(platform);
    Reconfigurator reconfigurator =
        new Reconfigurator(
            roster.member(0),
            MembershipSettings.DEFAULT,
            clock,
            new Telemetry(platform, 0),
            new PeerSender(roster.member(0), new DeferredEvents(), platform, _ -> {}),
            new JoinBans(clock),
            _ -> false,
            roster);
    for (int i = 0; i < 200; i++) {
      nanos += 10_000_000;
      clock.tick();
      joiner.ifPresent(
          each -> reconfigurator.applied(new JoinCandidate(each, new BitSet(), false)));
      if (isAskedToRaise) {
        reconfigurator.raiseVersion();
      }
      reconfigurator.tick(Snapshot.first(1, 0, Partitioner.UNKEYED), 0);
    }
    return reconfigurator.readyPlan();
  }

  private static Roster roster(int... newestVersions) {
    return Samples.roster(
        0,
        IntStream.range(0, newestVersions.length)
            .mapToObj(number -> member(number, newestVersions[number]))
            .toList());
  }

  private static ClusterMember member(int number, int newestVersion) {
    return new ClusterMember("worker-" + number, "host-" + number, "", number, newestVersion);
  }
}
