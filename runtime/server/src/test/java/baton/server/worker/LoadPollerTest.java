package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.port.ClusterMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadPollerTest {
  @Test
  void anotherWorkersReportHasItsDeferralsAndItsStandbyLag() {
    ClusterMember asker = new ClusterMember("a", "a", "", 1);
    ClusterMember other = new ClusterMember("b", "b", "", 2);
    Map<String, Long> deferrals = Map.of("Audit.seats", 135L, "Checkout.pick", 2L);
    WorkerStatus status =
        new WorkerStatus(
            WorkerStatus.Phase.SERVING,
            0,
            0,
            List.of(asker, other),
            List.of(),
            "",
            Map.of(),
            Map.of("standby_snapshots_behind", 51L, "restoring", 1L, "disk_stalled_millis", 900L),
            List.of(),
            List.of(),
            deferrals,
            List.of());
    List<byte[]> questions = new ArrayList<>();
    LoadPoller asking =
        new LoadPoller(() -> status, asker, (_, peerMessage) -> questions.add(peerMessage));
    LoadPoller answering =
        new LoadPoller(() -> status, other, (_, peerMessage) -> asking.receive("b", peerMessage));

    asking.ask(List.of(other));
    answering.receive("a", questions.getFirst());
    answering.receive("a", questions.getFirst()); // A report needs two answers.

    assertThat(asking.reportOf(other).deferrals()).isEqualTo(deferrals);
    assertThat(asking.reportOf(other).standbySnapshotsBehind()).isEqualTo(51);
    assertThat(asking.reportOf(other).isRestoring()).isTrue();
    assertThat(asking.reportOf(other).diskStalledMillis()).isEqualTo(900);
  }
}
