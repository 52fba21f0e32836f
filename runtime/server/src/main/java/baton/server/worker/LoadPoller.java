package baton.server.worker;

import baton.engine.batch.HotKey;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.pending.EffectBacklog;
import baton.engine.cluster.port.ClusterMember;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.Tag;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Asks the other workers how busy they are and how far their standbys lag, so that any worker's
 * console can show them all. It asks only while someone is looking, and no engine thread takes
 * part.
 */
final class LoadPoller {
  /**
   * Magic numbers that begin the query and its answer. No peer message of the engine begins with
   * them.
   */
  private static final long QUESTION = 0x3F79_6576_7275_73FFL;

  private static final long ANSWER = 0x2179_6576_7275_73FFL;

  private static final ProtoCodec<Answer> CODEC = ProtoCodec.of(Answer.class);

  private static final int MAX_ASKED = 256;
  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Of the workflows that a worker has deferred most. */
  private static final int MAX_WORKFLOWS = 32;

  /**
   * @param deferrals totals by workflow, since that worker's process began
   * @param standbySnapshotsBehind how many snapshots the oldest of its standby partitions lacks, or
   *     null if it is in no generation
   * @param answersPerSecond null from a worker of 0.3.0, which does not tell
   * @param isOutOfService whether it does not serve, and so does not know its backlogs
   * @param warmth a {@link Warmth} in lower case, or null from a worker of 0.3
   * @param generation the one whose partitions its backlogs are of; empty from a worker of 0.3.0
   */
  record Report(
      double visitsPerSecond,
      List<HotKey> hottest,
      Map<String, Long> deferrals,
      List<EffectBacklog> effectBacklogs,
      Long standbySnapshotsBehind,
      boolean isRestoring,
      long diskStalledMillis,
      Double answersPerSecond,
      boolean isOutOfService,
      String warmth,
      @JsonIgnore Optional<Long> generation) {
    boolean hasBacklogsOf(long present) {
      return !isOutOfService && generation.orElse(present) == present;
    }
  }

  private record Count(@Tag(1) String name, @Tag(2) long count) {}

  private record Answer(
      @Tag(1) long visits,
      @Tag(2) Optional<Long> standbySnapshotsBehind,
      @Tag(3) List<Count> deferrals,
      @Tag(4) List<Count> hottest,
      @Tag(5) List<EffectBacklog> effectBacklogs,
      @Tag(6) boolean isRestoring,
      @Tag(7) long diskStalledMillis,
      @Tag(8) Optional<Long> answered,
      @Tag(9) boolean isOutOfService,
      @Tag(10) Optional<Long> generation,
      @Tag(11) Optional<String> warmth) {}

  private record ReceivedReport(long nanos, long visits, Optional<Long> answered, Report report) {}

  private final Supplier<WorkerStatus> status;
  private final ClusterMember self;
  private final BiConsumer<String, byte[]> sender;
  private final Map<String, ReceivedReport> receivedByAddress = new ConcurrentHashMap<>();
  private long askedNanos = System.nanoTime() - MIN_GAP_NANOS;
  private volatile Warmth warmth = Warmth.UNREHEARSED;

  /** Any thread may use the sender. */
  LoadPoller(Supplier<WorkerStatus> status, ClusterMember self, BiConsumer<String, byte[]> sender) {
    this.self = self;
    this.status = status;
    this.sender = sender;
  }

  void report(Warmth present) {
    warmth = present;
  }

  /** The answers come later. */
  synchronized void ask(List<ClusterMember> members) {
    if (System.nanoTime() - askedNanos >= MIN_GAP_NANOS) {
      askedNanos = System.nanoTime();
      Set<String> addresses =
          members.stream().limit(MAX_ASKED).map(ClusterMember::address).collect(Collectors.toSet());
      receivedByAddress.keySet().retainAll(addresses);
      byte[] question = new ByteWriter(Long.BYTES).writeLong(QUESTION).toByteArray();
      addresses.forEach(address -> send(address, question));
    }
  }

  /** Null if that worker has not answered twice lately. */
  Report reportOf(ClusterMember member) {
    ReceivedReport received = receivedByAddress.get(member.address());
    return isRecent(received) ? received.report : null;
  }

  /** Returns false if the peer message is neither a query about load nor its answer. */
  boolean receive(String fromAddress, byte[] peerMessage) {
    ByteReader in = new ByteReader(peerMessage);
    long kind = peerMessage.length < Long.BYTES ? 0 : in.readLong();
    if (kind == QUESTION && status.get() != null) {
      send(fromAddress, answer(status.get()));
    } else if (kind == ANSWER) {
      note(fromAddress, CODEC.decode(in.readBytes()));
    }
    return kind == QUESTION || kind == ANSWER;
  }

  private void send(String address, byte[] peerMessage) {
    if (address.equals(self.address())) {
      receive(address, peerMessage);
    } else {
      sender.accept(address, peerMessage);
    }
  }

  private byte[] answer(WorkerStatus now) {
    Answer answer =
        new Answer(
            now.counters().getOrDefault("visits", 0L),
            Optional.ofNullable(now.gauges().get("standby_snapshots_behind"))
                .map(behind -> Math.max(0, behind)),
            now.deferralsByWorkflow().entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MAX_WORKFLOWS)
                .map(each -> new Count(each.getKey(), each.getValue()))
                .toList(),
            now.hottestKeys().stream()
                .map(key -> new Count(key.name(), key.transactionCount()))
                .toList(),
            now.effectBacklogs(),
            now.gauges().getOrDefault("restoring", 0L) > 0,
            now.gauges().getOrDefault("disk_stalled_millis", 0L),
            Optional.of(now.counters().getOrDefault(AdmissionQueue.ANSWERED, 0L)),
            !now.ready(),
            Optional.of(now.generation()),
            Optional.of(warmth.name().toLowerCase(Locale.ROOT)));
    return new ByteWriter().writeLong(ANSWER).writeBytes(CODEC.encode(answer)).toByteArray();
  }

  private void note(String address, Answer answer) {
    long visits = answer.visits();
    Long behind = answer.standbySnapshotsBehind().orElse(null);
    Map<String, Long> deferrals = new HashMap<>();
    answer.deferrals().forEach(each -> deferrals.put(each.name(), each.count()));
    List<HotKey> hottest =
        answer.hottest().stream().map(each -> new HotKey(each.name(), (int) each.count())).toList();
    long now = System.nanoTime();
    ReceivedReport before = receivedByAddress.get(address);
    Report report = null;
    if (isRecent(before)
        && visits >= before.visits
        && answer.answered().orElse(0L) >= before.answered.orElse(0L)) {
      // An idle worker still remembers the keys of its last busy batch.
      List<HotKey> current = visits == before.visits ? List.of() : hottest;
      Double answersPerSecond =
          answer.answered().isPresent() && before.answered.isPresent()
              ? (answer.answered().get() - before.answered.get()) * 1e9 / (now - before.nanos)
              : null;
      report =
          new Report(
              (visits - before.visits) * 1e9 / (now - before.nanos),
              current,
              deferrals,
              answer.effectBacklogs(),
              behind,
              answer.isRestoring(),
              answer.diskStalledMillis(),
              answersPerSecond,
              answer.isOutOfService(),
              answer.warmth().orElse(null),
              answer.generation());
    }
    receivedByAddress.put(address, new ReceivedReport(now, visits, answer.answered(), report));
  }

  private static boolean isRecent(ReceivedReport received) {
    return received != null && System.nanoTime() - received.nanos < MAX_AGE_NANOS;
  }
}
