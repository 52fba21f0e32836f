package baton.conformance.random;

import baton.conformance.corpus.CorpusApplication;
import baton.conformance.corpus.Resources;
import baton.conformance.corpus.SourceApplication;
import baton.testkit.Call;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** The {@link RandomPrograms} in which every entity is also a run, with waits at random places. */
public final class RunPrograms {
  private static final int REQUESTS = 30;
  private static final ProgramTemplate TEMPLATE =
      new ProgramTemplate(
          Resources.text("random/Skeleton.java")
              .replace(
                  "extends Entity implements Part {\n",
                  "extends Run<Integer> implements Part {\n"
                      + Resources.text("random/RunMembers.java")),
          GrammarRule.bySymbol(
              Resources.text("random/grammar.txt") + Resources.text("random/waits.txt")));

  private RunPrograms() {}

  public static List<CorpusApplication> generate(long firstSeed, int count) {
    return SourceApplication.compileTogether(
        LongStream.range(firstSeed, firstSeed + count).mapToObj(RunPrograms::source).toList());
  }

  public static SourceApplication source(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    return RandomPrograms.application(
        "runs" + seed, TEMPLATE.fill(random), REQUESTS, () -> call(random));
  }

  /** A request that every such program accepts once it is open. */
  public static Call call(RandomGenerator random) {
    return random.nextInt(4) != 0
        ? RandomPrograms.call(random)
        : Call.on(
            random.nextBoolean() ? "Red" : "Blue",
            "k" + random.nextInt(2),
            "begin",
            1,
            random.nextInt(40));
  }
}
