package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.Status;
import baton.engine.cluster.port.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SurveyTest {
  @Test
  void anotherWorkersReportHasItsDeferralsByWorkflow() {
    Member asker = new Member("a", "a", "", 1);
    Member other = new Member("b", "b", "", 2);
    Map<String, Long> deferrals = Map.of("Audit.seats", 135L, "Checkout.pick", 2L);
    Status status =
        new Status(
            Status.Phase.SERVING,
            0,
            0,
            List.of(asker, other),
            List.of(),
            "",
            Map.of(),
            Map.of(),
            List.of(),
            deferrals,
            List.of());
    List<byte[]> questions = new ArrayList<>();
    Survey asking = new Survey(() -> status, asker, (_, frame) -> questions.add(frame));
    Survey answering = new Survey(() -> status, other, (_, frame) -> asking.receive("b", frame));

    asking.ask(List.of(other));
    answering.receive("a", questions.getFirst());
    answering.receive("a", questions.getFirst()); // A report needs two answers.

    assertThat(asking.reportOf(other).deferrals()).isEqualTo(deferrals);
  }
}
