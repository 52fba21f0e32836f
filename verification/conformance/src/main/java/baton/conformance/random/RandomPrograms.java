package baton.conformance.random;

import baton.conformance.corpus.CorpusApplication;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.SourceApplication;
import baton.conformance.corpus.TestRequest;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Generates random applications and their requests from a grammar. A seed always gives the same
 * ones.
 */
public final class RandomPrograms {
  private static final int REQUESTS = 20;
  private static final ProgramTemplate TEMPLATE =
      ProgramTemplate.load("Skeleton.java", "grammar.txt");

  private RandomPrograms() {}

  public static List<CorpusApplication> generate(long firstSeed, int count) {
    return SourceApplication.compileTogether(
        LongStream.range(firstSeed, firstSeed + count).mapToObj(RandomPrograms::source).toList());
  }

  public static SourceApplication source(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    return application("seed" + seed, TEMPLATE.fill(random), REQUESTS, () -> call(random));
  }

  /** Its requests open it, and then make that many calls. */
  static SourceApplication application(String name, String text, int count, Supplier<Call> calls) {
    List<TestRequest> requests =
        new ArrayList<>(List.of(new TestRequest(Call.of("Main", "open"), Expectation.COMMITS)));
    for (int i = 0; i < count; i++) {
      requests.add(new TestRequest(calls.get(), Expectation.AGREES));
    }
    return new SourceApplication(name, Map.of("Main", text), List.copyOf(requests), false);
  }

  /** A request that every random program accepts once it is open. */
  public static Call call(RandomGenerator random) {
    String arguments =
        "[%d, %d]".formatted(random.nextInt(8) == 0 ? 3 : random.nextInt(1, 3), random.nextInt(40));
    if (random.nextBoolean()) {
      return new Call("Main", null, pick(random, "first", "second", "third"), arguments);
    }
    String key = "k" + random.nextInt(random.nextInt(8) == 0 ? 5 : 2);
    return new Call(
        pick(random, "Red", "Blue"), key, pick(random, "count", "act", "sum"), arguments);
  }

  private static String pick(RandomGenerator random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
