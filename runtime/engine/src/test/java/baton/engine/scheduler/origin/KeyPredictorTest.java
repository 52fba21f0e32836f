package baton.engine.scheduler.origin;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Workflow;
import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.wire.Loan;
import baton.steps.calls.Catalogue;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class KeyPredictorTest {
  interface Library {
    @Workflow
    static void lend(String reader, int card, List<String> books) {}
  }

  private static final int SAMPLES = 16;
  private static final EntityType TYPE = new EntityType(0, "Thing");
  private static final Catalogue CATALOGUE = Catalogue.of(List.of(Library.class), List.of());

  private final KeyPredictor predictor = new KeyPredictor(SAMPLES);

  @Test
  void itLearnsKeysThatAreMadeOfTheIdTheArgumentsAndLiterals() {
    learn(i -> List.of("id" + i, "r" + i + "/" + i % 3, "shelf:b" + i, "desk"));

    assertThat(predictedFor(101)).containsExactly("id101", "r101/2", "shelf:b101", "desk");
  }

  @Test
  void itStopsOnceLuggageHasKeysThatComeFromTheState() {
    learn(i -> List.of("r" + i));
    assertThat(predictedFor(101)).containsExactly("r101");

    learn(i -> List.of("r" + i, "x" + (char) ('A' + i)));
    assertThat(predictedFor(101)).isEmpty();
  }

  @Test
  void bytesThatAreNoCallHaveOnlyTheirId() {
    assertThat(KeyPredictor.textsOf(new Submission.Call("id", new byte[] {1, 100})))
        .containsExactly("id");
  }

  private void learn(IntFunction<List<String>> keysOf) {
    for (int i = 0; i < SAMPLES; i++) {
      predictor.learn(
          call(i), keysOf.apply(i).stream().map(KeyPredictorTest::luggage).toList(), null);
    }
  }

  private List<String> predictedFor(int i) {
    List<String> texts = KeyPredictor.textsOf(call(i));
    return predictor.predictions().stream().map(each -> each.pattern().keyFor(texts)).toList();
  }

  private static Submission.Call call(int i) {
    String arguments = "[\"r%d\", %d, [\"b%d\"]]".formatted(i, i % 3, i);
    return new Submission.Call("id" + i, CATALOGUE.encode("Library", null, "lend", arguments));
  }

  private static ScoutedKey luggage(String key) {
    ScoutedKey scouted = new ScoutedKey(TYPE, key);
    scouted.loan = new Loan(TYPE, key, 0, Loan.NO_STAMP, Loan.NO_STAMP, ValueSlot.ABSENT);
    return scouted;
  }
}
