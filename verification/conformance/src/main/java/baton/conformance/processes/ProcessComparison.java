package baton.conformance.processes;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.abi.values.RunnerThread;
import baton.compiler.Compiler;
import baton.compiler.diagnostics.CompileFailed;
import baton.conformance.corpus.CorpusApplication;
import baton.engine.state.StateKey;
import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.steps.bytes.ByteWriter;
import baton.testkit.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs applications in this process, and then all their logs again in one other. */
public final class ProcessComparison {
  private final ByteWriter runs = new ByteWriter();
  private final long seed;
  private long replyCount;

  public ProcessComparison(long seed) {
    this.seed = seed;
  }

  public void add(CorpusApplication application) {
    try {
      add(
          application.name(),
          List.of(Compiler.compile(application.application())),
          application.calls());
    } catch (CompileFailed refusal) {
      if (!application.source().mayBeRefused()) {
        throw refusal;
      }
    }
  }

  /** Serves the calls with each jar in turn, which is deployed onto the state of the last. */
  public void add(String name, List<byte[]> jars, List<Call> calls) {
    CompletableFuture.runAsync(
            () -> serve(name, jars, calls), task -> new RunnerThread(name, task).start())
        .join();
  }

  /** How many replies there are to compare. */
  public long replyCount() {
    return replyCount;
  }

  /** One line for each, which begins with the application's name. */
  public List<String> differences() {
    try {
      Path input = Files.createTempFile("baton-runs", null);
      Path output = Files.createTempFile("baton-differences", null);
      try {
        Files.write(input, runs.toByteArray());
        runAgain(input, output);
        return Files.readAllLines(output);
      } finally {
        Files.delete(input);
        Files.delete(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serve(String name, List<byte[]> jars, List<Call> calls) {
    Map<StateKey, byte[]> stored = new HashMap<>();
    FirstRun last = null;
    RecordedRun recorded = null;
    for (byte[] jar : jars) {
      byte[] code = jar;
      long position = 0;
      if (last != null) {
        Review review =
            Compatibility.review(
                recorded.jar(), jar, last.program().storedKinds(), AcceptedLosses.NONE);
        if (!review.obstacles().isEmpty()) {
          throw new IllegalArgumentException(name + " cannot be deployed: " + review.obstacles());
        }
        code = review.code();
        position = recorded.log().getLast().endPosition();
      }
      last = new FirstRun(name, code, stored, position, seed + position + name.hashCode());
      recorded = last.serve(calls);
      recorded.writeTo(runs);
      replyCount += recorded.replies().size();
    }
  }

  private static void runAgain(Path input, Path output) throws IOException {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=3", // Identity hashes are then a sequence, and unlike this JVM's.
                "-XX:-OmitStackTraceInFastThrow",
                "-Xmx2g",
                "-cp",
                System.getProperty("java.class.path"),
                SecondRun.class.getName(),
                input.toString(),
                output.toString())
            .redirectErrorStream(true)
            .start();
    try {
      String printed = new String(other.getInputStream().readAllBytes(), UTF_8);
      if (other.onExit().join().exitValue() != 0) {
        throw new IllegalStateException("the second process has failed: " + printed);
      }
    } finally {
      other.destroyForcibly();
    }
  }
}
