package baton.benchmarks.compiler;

import baton.compiler.application.ApplicationReader;
import baton.testkit.Call;
import baton.testkit.Testkit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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
 * Building a call's arguments and writing its reply, in workflows that do nothing else. What each
 * takes beyond {@code nothing} is that cost.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
public class CallBenchmark {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;
      public class Calls {
        public enum Speed { SLOW, QUICK }
        public record Line(String product, int quantity, Speed speed) {}
        public record Hold(int section, List<Integer> seats, long cents, String payee) {}
        public record Receipt(String order, Hold hold, String declined) {}
        static final Receipt RECEIPT = new Receipt(
            "5vq0h3k2m8d1c", new Hold(17, List.of(212, 213, 214, 215), 56_000, "ab12e340.promoter"), null);
        @Workflow public static void nothing() {}
        @Workflow public static void scalars(String buyer, int wallet, String event, int seats) {}
        @Workflow public static void cart(List<Line> lines) {}
        @Workflow public static Receipt receipt() { return RECEIPT; }
      }
      """;

  @Param({"nothing", "scalars", "cart", "receipt"})
  public String workflow;

  private LocalHost host;
  private byte[] call;

  @Setup
  public void compile() {
    host = new LocalHost(Testkit.compile(ApplicationReader.fromSources(SOURCE)), List.of());
    List<?> cart =
        IntStream.range(0, 10)
            .mapToObj(line -> Map.of("product", "p" + line, "quantity", line, "speed", "QUICK"))
            .toList();
    Object[] arguments =
        switch (workflow) {
          case "scalars" -> new Object[] {"ab12b1234567", 1, "ab12e340", 4};
          case "cart" -> new Object[] {cart};
          default -> new Object[0];
        };
    call = host.encode(Call.of("Calls", workflow, arguments));
  }

  @Benchmark
  public byte[] call() {
    return host.commit("id", call);
  }
}
