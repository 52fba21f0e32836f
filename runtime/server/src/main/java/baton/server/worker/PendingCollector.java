package baton.server.worker;

import baton.engine.cluster.pending.OverdueWork;
import baton.engine.cluster.port.ClusterMember;
import baton.server.http.backend.Admin;
import baton.server.net.PeerQuery;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Gathers from every member its oldest late timers and unanswered effects, when an operator asks.
 */
final class PendingCollector {
  private static final PeerQuery.Format<OverdueWork> FORMAT =
      new PeerQuery.Format<>(
          0x3F64_6E65_7000_00FFL,
          0x2164_6E65_7000_00FFL,
          PendingCollector::write,
          PendingCollector::read);

  private final PeerQuery<OverdueWork> query;

  /** Any thread may use the sender. */
  PendingCollector(EngineThread engine, ClusterMember self, BiConsumer<String, byte[]> sender) {
    PeerQuery.Responder<OverdueWork> responder =
        (question, answer) -> {
          int limit = Math.clamp(question.readInt(), 1, Admin.Pending.MAX);
          engine.post(worker -> worker.overdue(limit).ifPresent(answer));
        };
    query = new PeerQuery<>(FORMAT, responder, self, sender);
  }

  CompletableFuture<Admin.Pending> ask(List<ClusterMember> members, int limit) {
    return query
        .ask(members, question -> question.writeInt(limit))
        .thenApply(all -> new Admin.Pending(oldest(all.items(), limit), all.silentWorkers()));
  }

  /** Returns false if the frame is neither such a query nor its answer. */
  boolean receive(String fromAddress, byte[] frame) {
    return query.receive(fromAddress, frame);
  }

  private static List<OverdueWork> oldest(List<OverdueWork> all, int limit) {
    return all.stream()
        .sorted(Comparator.comparingLong(OverdueWork::sinceMillis))
        .limit(limit)
        .toList();
  }

  private static void write(OverdueWork work, ByteWriter out) {
    out.writeString(work.entity())
        .writeString(orEmpty(work.effectName()))
        .writeString(orEmpty(work.effectId()))
        .writeLong(work.sinceMillis())
        .writeInt(work.failures())
        .writeString(orEmpty(work.lastError()));
  }

  private static OverdueWork read(ByteReader in) {
    return new OverdueWork(
        in.readString(),
        orNull(in.readString()),
        orNull(in.readString()),
        in.readLong(),
        in.readInt(),
        orNull(in.readString()));
  }

  private static String orEmpty(String text) {
    return text == null ? "" : text;
  }

  private static String orNull(String text) {
    return text.isEmpty() ? null : text;
  }
}
