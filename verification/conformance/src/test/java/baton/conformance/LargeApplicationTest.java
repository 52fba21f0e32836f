package baton.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.conformance.corpus.LargeApplication;
import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.testkit.Call;
import baton.testkit.CompiledTestkit;
import baton.testkit.Mode;
import baton.testkit.PlainApplication;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import java.time.Instant;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("campaign")
class LargeApplicationTest {
  private static final int LINES = Integer.getInteger("baton.lines", 12_000);

  private Testkit plain;
  private Testkit compiled;

  @ParameterizedTest
  @EnumSource
  void everyPartRunsAsInPlainJavaAndASecondDeployPassesItsReview(LargeApplication shape) {
    Application application = ApplicationReader.fromSources(shape.sources(LINES));
    plain = new PlainApplication(application).newTestkit();
    byte[] jar = Compiler.compile(application);
    Program program = Programs.load(jar);
    compiled = new CompiledTestkit(program, Mode.REMOTE);

    for (int part = 0; part < shape.parts(LINES); part++) {
      Call use = Call.parse("Part" + part + ".use [30]");
      commitsInBoth(testkit -> testkit.run(use));
      if (shape == LargeApplication.SHOPS) {
        pay("Part" + part + "/sale30");
      }
    }

    Review review =
        Compatibility.review(jar, jar, program.storedKinds(), new AcceptedLosses(Set.of(), false));
    assertThat(review.obstacles()).isEmpty();
    assertThat(Programs.load(review.code()).entityTypes()).hasSameSizeAs(program.entityTypes());
  }

  private void pay(String sale) {
    answerEffectOf(sale, "{\"ok\":true,\"cents\":37}");
    commitsInBoth(testkit -> testkit.wake(sale, Instant.EPOCH.plusSeconds(1)));
    answerEffectOf(sale, "null");
    commitsInBoth(testkit -> testkit.status(sale));
  }

  private void answerEffectOf(String sale, String json) {
    commitsInBoth(
        testkit -> testkit.answer(sale, testkit.pendingEffects(sale).getFirst().id(), json));
  }

  private void commitsInBoth(Function<Testkit, Reply> request) {
    Reply expected = request.apply(plain);
    assertThat(expected.committed()).as(expected.json()).isTrue();
    assertThat(request.apply(compiled)).isEqualTo(expected);
  }

  @Test
  void aMethodThatOutgrowsTheJvmsLimitIsNamedAsItWasWritten() {
    String fill =
        "void fill(java.util.Map<String, String> map) { %s }"
            .formatted("map.put(\"a\", \"b\");".repeat(5_000));

    assertThatThrownBy(() -> compileEntityWith(fill))
        .hasMessageStartingWith("Big.java:2: error[B017]: Big.fill is over the JVM's limit")
        .hasMessageEndingWith("1 error");
  }

  @Test
  void aClassThatOutgrowsItsConstantPoolIsNamed() {
    String methods =
        IntStream.range(0, 9_000)
            .mapToObj(number -> "int get" + number + "(int value) { return value; }\n")
            .collect(Collectors.joining());

    assertThatThrownBy(() -> compileEntityWith(methods))
        .hasMessageStartingWith("Big.java:1: error[B017]: Big is over the JVM's limit of 65535")
        .hasMessageContaining("Move some of its methods into another class.");
  }

  /** javac accepts both sizes. */
  @Test
  void knownIssueAMethodThatOnlyBatonMakesTooLargeDoesNotCompile() {
    String fill = "void fill(java.util.Map<String, String> map) { %s }";
    String put = "map.put(\"a\", \"b\");";
    compileEntityWith(fill.formatted(put.repeat(500)));

    assertThatThrownBy(() -> compileEntityWith(fill.formatted(put.repeat(5_000))))
        .hasMessageContaining("error[B017]");
  }

  private static void compileEntityWith(String members) {
    String head = "public class Big extends baton.Entity { Big(String key) { super(key); }\n";
    Compiler.compile(ApplicationReader.fromSources(head + members + "}"));
  }
}
