package baton.benchmarks.compiler;

import baton.testkit.Call;
import baton.testkit.Testkit;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * One hold and its undoing. The hold is timed too, since that is where saving a copy would cost.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
public class UndoBenchmark {
  @Param({"40", "36000"})
  public int sections;

  private LocalHost host;
  private byte[] hold;

  @Setup
  public void openTheEvent() {
    host = new LocalHost(Testkit.compile(Kestrel.application()), Kestrel.event("gig", sections, 1));
    hold = host.encode(Call.of("Probe", "hold", "gig"));
  }

  /** Returns the number of entries that were undone. */
  @Benchmark
  public int holdAndUndo() {
    host.commit("order", hold);
    int entries = host.undo().savepoint();
    host.undo().revert(0, entries);
    host.undo().clear();
    return entries;
  }
}
