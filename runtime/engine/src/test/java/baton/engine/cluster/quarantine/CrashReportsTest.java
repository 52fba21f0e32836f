package baton.engine.cluster.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.CrashMarkers;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.HeartbeatResponder;
import baton.engine.cluster.wire.PeerMessage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CrashReportsTest {
  private static final ClusterMember SELF = new ClusterMember("self", "self", "", 1);
  private static final ClusterMember PEER = new ClusterMember("peer", "peer", "", 2);
  private static final Crash STUCK =
      new Crash(7, List.of(new Crash.Suspect("id", "A.b", Crash.Evidence.STUCK)));

  private final CrashMarkers markers = fake(CrashMarkers.class, (_, _, _) -> Optional.empty());
  private final Platform platform =
      fake(Platform.class, (_, method, _) -> method.getName().equals("markers") ? markers : 0L);
  private final CrashReports reports =
      new CrashReports(new WorkerClock(platform), new Telemetry(platform, 0), platform);

  @Test
  void whatADismissedPeerWasStuckInIsReportedForIt() {
    hear(Optional.of(STUCK));
    reports.generationBegan(List.of(SELF));

    assertThat(reports.unlogged()).contains(STUCK);
  }

  @Test
  void nothingIsReportedOfAPeerThatStaysOrHasGoneOn() {
    hear(Optional.of(STUCK));
    reports.generationBegan(List.of(SELF, PEER));
    assertThat(reports.unlogged()).isEmpty();

    hear(Optional.of(STUCK));
    hear(Optional.empty());
    reports.generationBegan(List.of(SELF));
    assertThat(reports.unlogged()).isEmpty();
  }

  private void hear(Optional<Crash> stuck) {
    byte[] ping =
        PeerMessage.CODEC.encode(new PeerMessage.Ping(7, 0, 1, false, 0, 0, 0, 0, 0, new byte[0]));
    byte[] peerMessage = HeartbeatResponder.timed(HeartbeatResponder.answer(PEER, ping, stuck), 0);
    PeerMessage.Pong pong = (PeerMessage.Pong) PeerMessage.CODEC.decode(peerMessage);
    reports.heard(pong.incarnation(), pong.stuck());
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
