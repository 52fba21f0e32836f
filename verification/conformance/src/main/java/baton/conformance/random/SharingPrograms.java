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
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Small programs that share mutable objects between entities at random. Baton may refuse one, or
 * abort any request with {@code baton.Unsupported}, but whatever it does answer must be right. And
 * after each request, an entity must still be able to change what no other entity holds.
 */
public final class SharingPrograms {
  private static final int REQUESTS = 30;
  private static final ProgramTemplate TEMPLATE =
      ProgramTemplate.load("SharingSkeleton.java", "sharing.txt");

  private SharingPrograms() {}

  public static List<CorpusApplication> generate(long firstSeed, int count) {
    return SourceApplication.compileTogether(
        LongStream.range(firstSeed, firstSeed + count).mapToObj(SharingPrograms::source).toList());
  }

  private static SourceApplication source(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    String text = TEMPLATE.fill(random);
    List<TestRequest> requests =
        new ArrayList<>(List.of(new TestRequest(Call.of("Main", "open"), Expectation.COMMITS)));
    for (int i = 0; i < REQUESTS; i++) {
      // Each bit lets some of the writes happen. With few set, a request more often gets through.
      int writes = random.nextInt(1 << 10) & (i % 2 == 0 ? -1 : random.nextInt(1 << 10));
      requests.add(
          new TestRequest(
              Call.of("Main", "first", random.nextInt(1, 3), writes), Expectation.SHARES));
      requests.add(new TestRequest(Call.of("Main", "changeWhatIsUnshared"), Expectation.COMMITS));
    }
    return new SourceApplication(
        "sharing" + seed, Map.of("Main", text), List.copyOf(requests), true);
  }
}
