package baton.server.rehearsal;

import baton.steps.program.Program;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** One opening of a sale on a new scratch cluster: a few lone calls, and then a step to a load. */
final class Round {
  private static final int CALLS_PER_SECOND = 20_000;
  private static final int LONE_CALL_COUNT = 20;
  private static final int LARGEST_POST = 100;
  private static final Duration LOOK_PERIOD = Duration.ofMillis(20);

  /** Only a starved process, or calls that fill the scratch log, make a round this long. */
  private static final Duration LONGEST = Duration.ofMinutes(1);

  private final long begunNanos = System.nanoTime();
  private final ScratchCluster cluster;
  private final Pace pace;
  private final Random random = new Random();

  /** It ends early once the pace forbids it. */
  Round(RehearsalSettings settings, Pace pace) {
    this.pace = pace;
    cluster = new ScratchCluster(settings);
  }

  /** Returns how many calls were answered. No thread or file of it is left by then. */
  long play(Program program, LoadScript script, boolean hasFailover)
      throws IOException, InterruptedException {
    try (ScriptPlayer player = new ScriptPlayer(cluster)) {
      cluster.start(program.forScratchState(), script.state());
      while (mayGoOn() && !cluster.isServing()) {
        Thread.sleep(LOOK_PERIOD);
      }
      List<ScriptedCall> calls = script.calls();
      int loneCount = Math.min(LONE_CALL_COUNT, calls.size());
      for (ScriptedCall call : calls.subList(0, loneCount)) {
        send(player, List.of(call));
        awaitReplies(player);
      }
      int failoverAt = hasFailover ? Math.max(loneCount, calls.size() / 4 * 3) : calls.size();
      sendAtFullRate(player, calls.subList(loneCount, failoverAt));
      if (hasFailover && mayGoOn()) {
        cluster.kill(random.nextInt(ScratchCluster.WORKER_COUNT));
        sendAtFullRate(player, calls.subList(failoverAt, calls.size()));
      }
      awaitReplies(player);
      return player.answeredCount();
    } catch (CompletionException stopped) {
      if (stopped.getCause() instanceof IOException) {
        return 0; // Another socket has taken a port between its choice and its use.
      }
      throw stopped;
    } finally {
      cluster.stop();
    }
  }

  private void sendAtFullRate(ScriptPlayer player, List<ScriptedCall> calls)
      throws InterruptedException {
    long startNanos = pace.activeNanos();
    for (int from = 0, to; from < calls.size() && mayGoOn(); from = to) {
      long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(from) / CALLS_PER_SECOND;
      TimeUnit.NANOSECONDS.sleep(dueNanos - pace.activeNanos());
      to = Math.min(calls.size(), from + nextPostSize());
      send(player, calls.subList(from, to));
    }
  }

  private int nextPostSize() {
    return switch (random.nextInt(4)) {
      case 0 -> 1;
      case 1 -> 1 + random.nextInt(LARGEST_POST);
      default -> LARGEST_POST;
    };
  }

  private void send(ScriptPlayer player, List<ScriptedCall> calls) throws InterruptedException {
    while (mayGoOn() && !player.send(calls, LOOK_PERIOD)) {}
  }

  private void awaitReplies(ScriptPlayer player) throws InterruptedException {
    while (mayGoOn() && !player.awaitReplies(LOOK_PERIOD)) {}
  }

  private boolean mayGoOn() {
    cluster.requireNoFailure();
    return pace.mayGoOn() && System.nanoTime() - begunNanos < LONGEST.toNanos();
  }
}
