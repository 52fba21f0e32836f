package baton.benchmarks.compiler;

import java.util.IntSummaryStatistics;
import java.util.concurrent.Callable;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "measure",
    showDefaultValues = true,
    description = "Measures compiled code alone: message sizes, a local checkout, and undo.")
public final class MeasureCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "PATTERN",
      description = "Which timings to take: Checkout, Undo, Codec, Call or Collection.")
  private String pattern = "Checkout|Undo";

  @Option(names = "--forks", description = "Fresh JVMs for each timing.")
  private int forks = 2;

  @Override
  public Integer call() throws RunnerException {
    new Runner(
            new OptionsBuilder()
                .include(pattern)
                .forks(forks)
                .jvmArgsAppend("-Xms3g", "-Xmx3g")
                .shouldFailOnError(true)
                .build())
        .run();
    System.out.printf("%n%-28s %9s %10s %13s%n", "", "messages", "mean bytes", "largest bytes");
    MessageSizes sizes = new MessageSizes();
    sizes.checkouts().forEach(MeasureCommand::print);
    for (int calls = 10; calls <= 10_000; calls *= 10) {
      print("loop of " + calls + " calls", sizes.loopThatBuildsAList(calls));
    }
    return 0;
  }

  private static void print(String name, IntSummaryStatistics bytes) {
    System.out.printf(
        "%-28s %9d %10.0f %13d%n", name, bytes.getCount(), bytes.getAverage(), bytes.getMax());
  }
}
