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

/**
 * Small programs that share mutable objects between entities at random. Baton may refuse one, or
 * abort any request with {@code baton.Unsupported}, but whatever it does answer must be right.
 */
public final class SharingPrograms {
  private static final int REQUESTS = 30;
  private static final Skeleton SKELETON = Skeleton.load("SharingSkeleton.java", "sharing.txt");

  private SharingPrograms() {}

  public static List<Subject> generate(long firstSeed, int count) {
    return Draft.compileTogether(
        LongStream.range(firstSeed, firstSeed + count).mapToObj(SharingPrograms::draft).toList());
  }

  private static Draft draft(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    String text = SKELETON.fill(random);
    List<Trial> trials =
        new ArrayList<>(List.of(new Trial(Call.of("Main", "open"), Expectation.COMMITS)));
    for (int i = 0; i < REQUESTS; i++) {
      // Each bit lets some of the writes happen. With few set, a request more often gets through.
      int writes = random.nextInt(1 << 10) & (i % 2 == 0 ? -1 : random.nextInt(1 << 10));
      trials.add(
          new Trial(Call.of("Main", "first", random.nextInt(1, 3), writes), Expectation.SHARES));
    }
    return new Draft("sharing" + seed, Map.of("Main", text), List.copyOf(trials), true);
  }
}
