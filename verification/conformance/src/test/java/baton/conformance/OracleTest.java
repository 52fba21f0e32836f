package baton.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.values.RunnerThread;
import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.CorpusApplication;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.TestRequest;
import baton.conformance.random.RandomPrograms;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.testkit.PlainApplication;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** Judges the judge: its rollback must equal never having run the aborted requests at all. */
@Tag("campaign")
class OracleTest {
  @TestFactory
  Stream<DynamicTest> anAbortedRequestLeavesNoTrace() {
    return Stream.concat(Corpus.load().stream(), RandomPrograms.generate(1, 20).stream())
        .map(
            application ->
                DynamicTest.dynamicTest(application.name(), () -> checkOnDeepStack(application)));
  }

  private static void checkOnDeepStack(CorpusApplication application) {
    CompletableFuture.runAsync(
            () -> check(application), task -> new RunnerThread("oracle", task).start())
        .join();
  }

  private static void check(CorpusApplication subject) {
    PlainApplication application = new PlainApplication(subject.application());
    Testkit withAborts = application.newTestkit();
    Testkit withoutAborts = application.newTestkit();
    long position = 0;
    for (TestRequest request : subject.source().requests()) {
      if (!request.expectation().equalsThePlainRun()
          && request.expectation() != Expectation.SHARES) {
        continue;
      }
      Facts facts = new Facts(++position, position, 1, 2, Limits.DEFAULT);
      Reply reply = withAborts.run("r" + position, facts, request.call());
      if (reply.committed()) {
        assertThat(withoutAborts.run("r" + position, facts, request.call()))
            .as("%s", request)
            .isEqualTo(reply);
      }
      assertThat(withAborts.state()).as("after %s", request).isEqualTo(withoutAborts.state());
      assertThat(request.expectation())
          .as("%s %s: %s", subject.name(), request.call(), reply)
          .isNotEqualTo(reply.committed() ? Expectation.ABORTS : Expectation.COMMITS);
    }
  }
}
