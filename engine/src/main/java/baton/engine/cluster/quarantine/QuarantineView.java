package baton.engine.cluster.quarantine;

import baton.engine.cluster.batching.Admission;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.wire.Channel;
import baton.engine.cluster.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Every member's part in the quarantine, for one generation. */
public final class QuarantineView {
  private final Channel channel;
  private final Admission admission;
  private final CrashReports crashes;
  private final Map<String, Consumer<ReleaseResult>> awaitedReleases = new HashMap<>();
  private List<Crash.Suspect> requests = List.of();
  private Set<String> requestIds = Set.of();

  public QuarantineView(Channel channel, Admission admission, CrashReports crashes) {
    this.channel = channel;
    this.admission = admission;
    this.crashes = crashes;
  }

  /** Call it before this worker reports that it is restored. */
  public void start() {
    admission.refuse(requestIds);
    crashes.unlogged().ifPresent(crash -> channel.sendUp(new Message.Crashed(crash)));
  }

  /** The leader lets batches run, which it does only once it has logged every report. */
  public void reportsLogged() {
    crashes.logged();
  }

  public List<Crash.Suspect> requests() {
    return requests;
  }

  public void changed(List<Crash.Suspect> quarantined) {
    requests = quarantined;
    requestIds = quarantined.stream().map(Crash.Suspect::requestId).collect(Collectors.toSet());
    admission.refuse(requestIds);
    for (String requestId : List.copyOf(awaitedReleases.keySet())) {
      if (!requestIds.contains(requestId)) {
        awaitedReleases.remove(requestId).accept(ReleaseResult.RELEASED);
      }
    }
  }

  /** Only while this worker serves. Calls back once. */
  public void release(String requestId, Consumer<ReleaseResult> callback) {
    if (!requestIds.contains(requestId)) {
      callback.accept(ReleaseResult.NOT_QUARANTINED);
    } else if (awaitedReleases.putIfAbsent(requestId, callback) == null) {
      channel.sendUp(new Message.Release(requestId));
    } else {
      callback.accept(ReleaseResult.IN_DOUBT);
    }
  }

  public void close() {
    awaitedReleases.values().forEach(callback -> callback.accept(ReleaseResult.IN_DOUBT));
    awaitedReleases.clear();
  }
}
