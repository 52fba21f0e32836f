package baton.server.worker;

import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.pending.EffectBacklog;
import baton.engine.cluster.pending.OverdueWork;
import baton.engine.cluster.port.ClusterMember;
import baton.server.http.backend.Admin;
import baton.server.net.PeerQuery;
import baton.steps.bytes.Tag;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Gathers from every member its oldest late timers and unanswered effects, when an operator asks.
 */
final class PendingCollector {
  /** Enough for a worker to decode some ten million effects. */
  private static final Duration LONGEST_SEARCH = Duration.ofMinutes(1);

  private record Question(@Tag(1) int limit) {}

  /** An {@link OverdueWork} as it is sent, without nulls. */
  private record Item(
      @Tag(1) String entity,
      @Tag(2) Optional<String> effectName,
      @Tag(3) Optional<String> effectId,
      @Tag(4) long sinceMillis,
      @Tag(5) int failures,
      @Tag(6) Optional<String> lastError) {
    static Item of(OverdueWork work) {
      return new Item(
          work.entity(),
          Optional.ofNullable(work.effectName()),
          Optional.ofNullable(work.effectId()),
          work.sinceMillis(),
          work.failures(),
          Optional.ofNullable(work.lastError()));
    }

    OverdueWork toWork() {
      return new OverdueWork(
          entity,
          effectName.orElse(null),
          effectId.orElse(null),
          sinceMillis,
          failures,
          lastError.orElse(null));
    }
  }

  /** One worker's whole answer. */
  private record Share(@Tag(1) List<Item> oldest, @Tag(2) List<EffectBacklog> effectBacklogs) {}

  private static final PeerQuery.Format<Question, Share> FORMAT =
      new PeerQuery.Format<>(
          0x3F64_6E65_7000_00FFL,
          0x2164_6E65_7000_00FFL,
          ProtoCodec.of(Question.class),
          ProtoCodec.of(Share.class));

  private final PeerQuery<Question, Share> query;

  /** Any thread may use the sender. */
  PendingCollector(EngineThread engine, ClusterMember self, BiConsumer<String, byte[]> sender) {
    PeerQuery.Responder<Question, Share> responder =
        (question, answer) -> {
          int limit = Math.clamp(question.limit(), 1, Admin.Pending.MAX);
          engine.post(
              worker ->
                  worker.findOverdue(
                      limit,
                      all -> {
                        List<Item> items = all.stream().map(Item::of).toList();
                        answer.accept(List.of(new Share(items, worker.status().effectBacklogs())));
                      }));
        };
    query = new PeerQuery<>(FORMAT, responder, self, sender);
  }

  /**
   * A long search and a silent worker look alike, so each member is first asked for one item, which
   * is quick. Only those that answer are then waited for.
   */
  CompletableFuture<Admin.Pending> ask(List<ClusterMember> members, int limit) {
    return query
        .ask(members, new Question(1))
        .thenCompose(first -> askAllBut(first.silentWorkers(), members, limit));
  }

  private CompletableFuture<Admin.Pending> askAllBut(
      List<String> silent, List<ClusterMember> members, int limit) {
    List<ClusterMember> asked =
        members.stream().filter(member -> !silent.contains(member.name())).toList();
    return query
        .ask(asked, new Question(limit), LONGEST_SEARCH)
        .thenApply(
            all ->
                new Admin.Pending(
                    oldest(all.items(), limit),
                    EffectBacklog.sum(
                        all.items().stream().flatMap(share -> share.effectBacklogs.stream())),
                    Stream.concat(silent.stream(), all.silentWorkers().stream()).toList()));
  }

  /** Returns false if the peer message is neither such a query nor its answer. */
  boolean receive(String fromAddress, byte[] peerMessage) {
    return query.receive(fromAddress, peerMessage);
  }

  private static List<OverdueWork> oldest(List<Share> all, int limit) {
    return all.stream()
        .flatMap(share -> share.oldest.stream())
        .map(Item::toWork)
        .sorted(Comparator.comparingLong(OverdueWork::sinceMillis))
        .limit(limit)
        .toList();
  }
}
