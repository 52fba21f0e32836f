package baton.conformance.random;

import baton.conformance.corpus.CorpusApplication;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.Resources;
import baton.conformance.corpus.SourceApplication;
import baton.conformance.corpus.TestRequest;
import baton.testkit.Call;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The {@link RandomPrograms} that also read and change indexes at random places. */
public final class IndexPrograms {
  private static final int REQUESTS = 30;
  private static final String MAIN = "public class Main {\n";
  private static final ProgramTemplate TEMPLATE =
      new ProgramTemplate(
          Resources.text("random/Skeleton.java")
              .replace(MAIN, MAIN + Resources.text("random/IndexMembers.java")),
          GrammarRule.bySymbol(
              Resources.text("random/grammar.txt") + Resources.text("random/indexes.txt")));

  private IndexPrograms() {}

  public static List<CorpusApplication> generate(long firstSeed, int count) {
    return SourceApplication.compileTogether(
        LongStream.range(firstSeed, firstSeed + count).mapToObj(IndexPrograms::source).toList());
  }

  private static SourceApplication source(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Map<String, String> texts = Map.of("Main", TEMPLATE.fill(random));
    Stream<TestRequest> opening =
        Stream.of("open", "stock")
            .map(workflow -> new TestRequest(Call.of("Main", workflow), Expectation.COMMITS));
    Stream<TestRequest> others =
        Stream.generate(() -> new TestRequest(RandomPrograms.call(random), Expectation.AGREES));
    return new SourceApplication(
        "indexes" + seed, texts, Stream.concat(opening, others.limit(REQUESTS)).toList(), false);
  }
}
