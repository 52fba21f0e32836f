package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.batch.Piece;
import baton.engine.batch.Reply;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Filing;
import baton.engine.cluster.port.Delay;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.wire.Channel;
import baton.engine.cluster.wire.Message.Replay;
import baton.engine.schedule.Scheduler;
import baton.engine.schedule.Settlement;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;

/**
 * Feeds the scheduler one batch at a time, in the order that the leader sent them, and holds each
 * batch's replies until it is durable.
 */
public final class Agenda {
  private static final int REPLAYS_READ_AHEAD = 2;

  private sealed interface Item {}

  /** Something to do between two batches. */
  private record Interlude(Runnable action) implements Item {}

  private static final class Run implements Item {
    final Batch batch;
    final boolean isReplay;
    List<Filing> unread;
    List<Piece> pieces;

    Run(Batch batch, boolean isReplay) {
      this.batch = batch;
      this.isReplay = isReplay;
    }
  }

  private record Answers(long endPosition, List<Reply> replies, long settledNanos) {}

  private final Environment environment;
  private final Jobs jobs;
  private final Channel channel;
  private final Admission admission;
  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final ArrayDeque<Answers> undurable = new ArrayDeque<>();
  private Scheduler scheduler;
  private Run running;
  private long runningSinceNanos;
  private RoundTimes roundTimes;
  private long settledPosition;
  private long durablePosition;

  public Agenda(Environment environment, Jobs jobs, Channel channel, Admission admission) {
    this.environment = environment;
    this.jobs = jobs;
    this.channel = channel;
    this.admission = admission;
  }

  /** Nothing runs before this. */
  public void go(Scheduler ready) {
    scheduler = ready;
    advance();
  }

  void run(Batch batch, List<Piece> pieces) {
    Run run = new Run(batch, false);
    run.pieces = pieces;
    items.add(run);
    advance();
  }

  /** Each worker reads its own stretch of the pieces. */
  public void replay(Replay replay) {
    Batch batch =
        new Batch(
            replay.spans(), replay.endPosition(), replay.limits(), Set.copyOf(replay.condemned()));
    long count = replay.pieces().size();
    long workers = channel.roster().size();
    Run run = new Run(batch, true);
    run.unread =
        replay
            .pieces()
            .subList(
                (int) (count * channel.self() / workers),
                (int) (count * (channel.self() + 1) / workers));
    items.add(run);
    advance();
  }

  public void between(Runnable action) {
    items.add(new Interlude(action));
    advance();
  }

  public boolean hasInterlude() {
    return items.stream().anyMatch(Interlude.class::isInstance);
  }

  /** Zero until a batch has settled in this generation. */
  public long settledPosition() {
    return settledPosition;
  }

  public long runningEndPosition() {
    return running.batch.endPosition();
  }

  public long runningNanos() {
    return environment.effects.monotonicNanos() - runningSinceNanos;
  }

  /** A worker that is told of rounds reports its slow batches. One such worker is enough. */
  public void roundEnded() {
    roundTimes.ended(environment.realMillis());
  }

  /** Call {@link #advance} once the scheduler has returned. */
  public void settled(Settlement settlement) {
    long nanos = environment.effects.monotonicNanos();
    environment.count(running.isReplay ? "replay_nanos" : "run_nanos", nanos - runningSinceNanos);
    if (!roundTimes.isEmpty()) {
      long count = running.batch.endPosition() - running.batch.firstPosition();
      environment.took(
          Delay.RUN,
          (nanos - runningSinceNanos) / 1_000_000,
          () -> count + " requests in " + roundTimes);
    }
    if (!running.isReplay && !running.pieces.isEmpty()) {
      undurable.add(
          new Answers(running.batch.endPosition(), settlement.replies().getFirst(), nanos));
    }
    settledPosition = running.batch.endPosition();
    running = null;
    durable(durablePosition);
  }

  public void durable(long position) {
    durablePosition = position;
    while (!undurable.isEmpty() && undurable.getFirst().endPosition() <= position) {
      Answers answers = undurable.remove();
      environment.count("pieces_answered", 1);
      environment.count(
          "durability_wait_nanos", environment.effects.monotonicNanos() - answers.settledNanos());
      admission.answer(answers.replies());
    }
  }

  /** Begins at most one batch, so that what was deferred meanwhile gets its turn. */
  public void advance() {
    readAhead();
    if (scheduler == null || running != null) {
      return;
    }
    while (items.peek() instanceof Interlude(Runnable action)) {
      items.remove();
      action.run();
    }
    if (items.peek() instanceof Run run && run.pieces != null) {
      items.remove();
      running = run;
      runningSinceNanos = environment.effects.monotonicNanos();
      roundTimes = new RoundTimes(environment.realMillis());
      readAhead();
      scheduler.begin(run.batch, run.pieces);
    }
  }

  private void readAhead() {
    int seen = 0;
    for (Item item : items) {
      if (seen++ == REPLAYS_READ_AHEAD) {
        break;
      }
      if (item instanceof Run run && run.unread != null) {
        read(run);
      }
    }
  }

  private void read(Run run) {
    List<Filing> filings = run.unread;
    run.unread = null;
    if (filings.isEmpty()) {
      run.pieces = List.of();
      return;
    }
    jobs.insist(
        _ ->
            Blobs.readFiled(environment.log, filings).stream()
                .flatMap(bytes -> Pieces.decode(bytes).stream())
                .toList(),
        pieces -> {
          run.pieces = pieces;
          advance();
        });
  }
}
