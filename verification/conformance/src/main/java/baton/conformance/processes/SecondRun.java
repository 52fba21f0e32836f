package baton.conformance.processes;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.abi.values.RunnerThread;
import baton.engine.batch.BatchPart;
import baton.engine.batch.OutcomeDigest;
import baton.engine.replay.CallsInOrder;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.simulator.scheduler.SchedulerSimulator.Logged;
import baton.steps.bytes.ByteReader;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** The process that replays some {@link RecordedRun}s. It writes a line for each difference. */
final class SecondRun {
  private static final int SHOWN_CHARS = 400;

  private final RecordedRun first;
  private final Program program;
  private final List<String> differences;

  private SecondRun(RecordedRun first, List<String> differences) {
    this.first = first;
    this.differences = differences;
    program = Programs.load(first.jar());
  }

  /** The arguments are the file of runs, and that for the differences. */
  public static void main(String[] files)
      throws IOException, InterruptedException, ExecutionException {
    ByteReader in = new ByteReader(Files.readAllBytes(Path.of(files[0])));
    FutureTask<List<String>> task = new FutureTask<>(() -> compareAll(in));
    new RunnerThread("second run", task).start();
    Files.write(Path.of(files[1]), task.get());
  }

  private static List<String> compareAll(ByteReader in) {
    List<String> differences = new ArrayList<>();
    while (in.hasMore()) {
      SecondRun second = new SecondRun(RecordedRun.readFrom(in), differences);
      try {
        second.compareReplies(/* decodesEachTime= */ false);
        second.compareReplies(/* decodesEachTime= */ true);
        second.compareDigests(/* isInLanes= */ true, Tuning.DEFAULT);
        second.compareDigests(/* isInLanes= */ false, Tuning.DEFAULT);
        second.compareDigests(/* isInLanes= */ false, Tuning.DEFAULT.with("budgetBytes", 4 << 10));
      } catch (RuntimeException failure) {
        second.report("a replay fails with " + failure + ", from " + failure.getCause());
      }
    }
    return differences;
  }

  /** Reports only the first, from which the others may follow. */
  private void compareReplies(boolean decodesEachTime) {
    Map<StateKey, byte[]> state = new HashMap<>(first.snapshot());
    CallsInOrder calls = null;
    for (Logged logged : first.log()) {
      for (BatchPart.LoggedCall call : logged.callsInOrder()) {
        if (calls == null || decodesEachTime) {
          calls = new CallsInOrder(program, state::get, () -> true);
        }
        CallsInOrder.Result result = calls.run(logged.batch(), call, _ -> decodesEachTime);
        result
            .touched()
            .forEach(each -> state.put(new StateKey(each.type().name(), each.key()), each.after()));
        byte[] given = first.replies().get(call.call().requestId());
        byte[] again = OutcomeDigest.bodyOf(result.outcome());
        if (!Arrays.equals(given, again)) {
          report(
              "on %s entities, %s at %d first gave %s and now %s"
                  .formatted(
                      decodesEachTime ? "decoded" : "live",
                      program.catalogue().open(call.call().call()).endpoint(),
                      call.position(),
                      shown(given),
                      shown(again)));
          return;
        }
      }
    }
  }

  private void compareDigests(boolean isInLanes, Tuning tuning) {
    SchedulerSimulator.Options options = new SchedulerSimulator.Options();
    options.knowsRunners = isInLanes;
    SchedulerSimulator cluster =
        new SchedulerSimulator(
            program,
            Placement.even(2),
            tuning,
            new HashMap<>(first.snapshot()),
            new SplittableRandom(1),
            options);
    if (cluster.replay(first.log()) != first.log().stream().mapToLong(Logged::digest).sum()) {
      report(
          "a replay %s, within %d bytes, has another digest"
              .formatted(isInLanes ? "in lanes" : "in order", tuning.budgetBytes()));
    }
  }

  private void report(String difference) {
    differences.add(first.name() + ": " + difference.replace('\n', ' '));
  }

  private static String shown(byte[] body) {
    return new String(body, 0, Math.min(body.length, SHOWN_CHARS), UTF_8);
  }
}
