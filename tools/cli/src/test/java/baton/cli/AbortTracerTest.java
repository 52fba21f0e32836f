package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.format.BlobRef;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.server.aborts.AbortTracer;
import baton.server.aborts.AbortedRequest;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.calls.Errors;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.testkit.Call;
import org.junit.jupiter.api.Test;

/** The tracer shares the engine's heap, so it must not decode all that a request once asked for. */
class AbortTracerTest {
  private static final int SEATS = 1_000_000;
  private static final byte[] JAR =
      Compiler.compile(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Show extends Entity {
                private final int[] seats;
                Show(String key, int count) { super(key); seats = new int[count]; }
                @Workflow public static void open(int count) { new Show("s", count); }
                public int size() { return seats.length; }

                @Workflow public static long report(int shows) {
                  long total = 0;
                  for (int i = 0; i < shows; i++) total += get(Show.class, "s" + i).size();
                  return total;
                }
              }
              """));

  private final Program program = Programs.load(JAR);
  private int fetchCount;

  @Test
  void entitiesThatAreSmallOnlyWhenStoredCountAsDecoded() {
    int showsInATenthOfTheHeap = (int) (Runtime.getRuntime().maxMemory() / 10 / (4 * SEATS));
    byte[] report = encode(Call.of("Show", "report", showsInATenthOfTheHeap));
    AbortedRequest request =
        new AbortedRequest("r", 0, 0, report, Errors.json("baton.LimitExceeded", "too many"));

    AbortTracer.Trace trace = new AbortTracer(new Shows(), Limits.DEFAULT).trace(request).join();

    assertThat(trace.note()).contains("lack of time or memory");
    assertThat(fetchCount).isLessThan(showsInATenthOfTheHeap / 2);
  }

  private byte[] encode(Call call) {
    return program
        .catalogue()
        .encode(call.className(), call.key(), call.method(), call.argumentsJson());
  }

  /** Every key names an empty show. */
  private final class Shows implements AbortTracer.Cluster, StepExecutor.Scope<ValueSlot> {
    private final byte[] stored;
    private ValueSlot opened;

    Shows() {
      StepExecutor executor = new StepExecutor(program, 0);
      Submission.Call open = new Submission.Call("open", encode(Call.of("Show", "open", SEATS)));
      executor.runWhole(this, new Facts(0, 0, 0, 0, Limits.DEFAULT), open);
      opened.keepWrites();
      stored = executor.encode(opened);
    }

    @Override
    public ValueSlot enter(EntityType type, String key, boolean creates) {
      opened = opened == null ? new ValueSlot(type, key, ValueSlot.ABSENT) : opened;
      return opened;
    }

    @Override
    public void wrote(ValueSlot slot, int fromMark, int toMark) {}

    @Override
    public DeployedCode code() {
      return new DeployedCode(BlobRef.NONE, "hash", 0);
    }

    @Override
    public byte[] jarOf(DeployedCode code) {
      return JAR;
    }

    @Override
    public SubmissionReply inspect(Submission.Inspect entity, long timeoutNanos) {
      fetchCount++;
      return new SubmissionReply(SubmissionReply.Status.INSPECTED, 0, 0, stored);
    }
  }
}
