package baton.conformance.random;

import baton.conformance.corpus.Draft;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.Subject;
import baton.conformance.corpus.Trial;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** A seed always gives the same program and requests. */
public final class RandomPrograms {
  private static final int REQUESTS = 20;
  private static final Skeleton SKELETON = Skeleton.load("Skeleton.java", "grammar.txt");

  private RandomPrograms() {}

  public static List<Subject> generate(long firstSeed, int count) {
    return Draft.compileTogether(
        LongStream.range(firstSeed, firstSeed + count).mapToObj(RandomPrograms::draft).toList());
  }

  public static Draft draft(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    String text = SKELETON.fill(random);
    List<Trial> trials =
        new ArrayList<>(List.of(new Trial(Call.of("Main", "open"), Expectation.COMMITS)));
    for (int i = 0; i < REQUESTS; i++) {
      trials.add(new Trial(call(random), Expectation.AGREES));
    }
    return new Draft("seed" + seed, Map.of("Main", text), List.copyOf(trials), false);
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
