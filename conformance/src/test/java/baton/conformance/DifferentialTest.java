package baton.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.Subject;
import baton.conformance.differ.Campaign;
import baton.conformance.differ.Effort;
import baton.conformance.differ.Report;
import baton.conformance.random.RandomPrograms;
import baton.conformance.random.SharingPrograms;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The short form of {@code bin/baton differ}. */
class DifferentialTest {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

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

  private static Stream<DynamicTest> compare(List<Subject> subjects) {
    return subjects.stream()
        .map(subject -> DynamicTest.dynamicTest(subject.name(), () -> compare(subject)));
  }

  private static void compare(Subject subject) {
    Report report = Campaign.run(subject, Effort.QUICK, PATIENCE);
    assertThat(report.differences()).as(subject.name()).isEmpty();
    assertThat(report.counts().messages() + report.counts().refusals())
        .as("its substance")
        .isPositive();
  }
}
