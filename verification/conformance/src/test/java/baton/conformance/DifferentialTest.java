package baton.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.CorpusApplication;
import baton.conformance.differ.ComparisonReport;
import baton.conformance.differ.DifferCampaign;
import baton.conformance.differ.LimitCoverage;
import baton.conformance.random.IndexPrograms;
import baton.conformance.random.RandomPrograms;
import baton.conformance.random.RunPrograms;
import baton.conformance.random.SharingPrograms;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The short form of {@code bin/baton differ}. */
@Tag("campaign")
class DifferentialTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @TestFactory
  Stream<DynamicTest> theConstructSuiteRunsAsUncompiled() {
    return compare(Corpus.load());
  }

  @TestFactory
  Stream<DynamicTest> randomProgramsRunAsUncompiled() {
    return compare(RandomPrograms.generate(1, 20));
  }

  @Test
  void aMethodWhoseStepsWouldNeedWideJumpsCompiles() {
    compare(RandomPrograms.generate(9545, 1).getFirst());
  }

  @TestFactory
  Stream<DynamicTest> sharingNeverGivesAnotherAnswer() {
    return compare(SharingPrograms.generate(1, 20));
  }

  @TestFactory
  Stream<DynamicTest> randomRunsWaitAsUncompiled() {
    return compare(RunPrograms.generate(1, 8));
  }

  @TestFactory
  Stream<DynamicTest> randomProgramsUseIndexesAsUncompiled() {
    return compare(IndexPrograms.generate(1, 4));
  }

  private static Stream<DynamicTest> compare(List<CorpusApplication> applications) {
    return applications.stream()
        .map(
            application -> DynamicTest.dynamicTest(application.name(), () -> compare(application)));
  }

  private static void compare(CorpusApplication application) {
    ComparisonReport report = DifferCampaign.run(application, LimitCoverage.QUICK, TIMEOUT);
    assertThat(report.differences()).as(application.name()).isEmpty();
    assertThat(report.counts().messages() + report.counts().refusals())
        .as("its substance")
        .isPositive();
  }
}
