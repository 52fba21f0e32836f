package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.CallGroup;
import baton.steps.calls.CallBytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which calls count as retries of the first under their ID, on every route. */
class RetriesTest extends ServerFixture {
  private final Map<String, byte[]> identities = new ConcurrentHashMap<>();

  private final class RememberingBackend extends EchoBackend {
    @Override
    public boolean submit(CallGroup group) {
      for (int i = 0; i < group.submissions().size(); i++) {
        group.answer(
            i, new SubmissionReply(statusOf(group.submissions().get(i)), 7, 9, new byte[] {'1'}));
      }
      return true;
    }

    private SubmissionReply.Status statusOf(Submission submission) {
      if (!(submission instanceof Submission.Call call)) {
        return identities.containsKey(((Submission.Lookup) submission).requestId())
            ? SubmissionReply.Status.COMMITTED
            : SubmissionReply.Status.UNKNOWN;
      }
      byte[] identity = CallBytes.identity(call.call());
      return Arrays.equals(identity, identities.computeIfAbsent(call.requestId(), _ -> identity))
          ? SubmissionReply.Status.COMMITTED
          : SubmissionReply.Status.CONFLICT;
    }
  }

  @BeforeEach
  void serve() throws IOException {
    server = HttpServer.start(HttpSettings.loopback(0), new RememberingBackend(), registry);
  }

  @Test
  void aCollectionInAnotherOrderIsAnotherCall() throws IOException {
    assertThat(alone("a", "[['ann','bob'],[1,900]]")).isEqualTo("committed");
    assertThat(alone("a", "[['ann','bob'],[900,1]]")).isEqualTo("rejected");
    assertThat(inBatch("a", "[['ann','bob'],[900,1]]", "'/1'")).isEqualTo("rejected");
    assertThat(inBatch("a", "[['ann','bob'],[1,900]]", "'/1'")).isEqualTo("committed");
  }

  @Test
  void onlyTheArraysThatTheFirstCallMarkedMayHaveAnotherOrder() throws IOException {
    assertThat(inBatch("a", "[['ann','bob'],[1,900]]", "'/0'")).isEqualTo("committed");
    assertThat(inBatch("a", "[['bob','ann'],[1,900]]", "'/0'")).isEqualTo("committed");
    assertThat(inBatch("a", "[['ann','bob'],[900,1]]", "'/0'")).isEqualTo("rejected");
  }

  @Test
  void aCallWithSetsMayBeRetriedAlone() throws IOException {
    assertThat(inBatch("a", "[['ann','bob'],[1,900]]", "'/0','/1'")).isEqualTo("committed");
    assertThat(alone("a", "[['bob','ann'],[1,900]]")).isEqualTo("committed");
  }

  @Test
  void aCallWithASetAndAListMayBeRetriedAlone() throws IOException {
    assertThat(inBatch("a", "[['ann','bob'],[1,900]]", "'/1'")).isEqualTo("committed");
    assertThat(alone("a", "[['ann','bob'],[1,900]]")).isEqualTo("committed");
    assertThat(alone("a", "[['bob','ann'],[1,900]]")).isEqualTo("rejected");
  }

  @Test
  void aDecimalMayBeSpeltOtherwise() throws IOException {
    assertThat(alone("a", "[[],[12.50,100,0.00,1e30]]")).isEqualTo("committed");
    assertThat(alone("a", "[[],[12.5,1e2,0,10.0e29]]")).isEqualTo("committed");
    assertThat(alone("a", "[[],[1.25,100,0,1e30]]")).isEqualTo("rejected");
  }

  @Test
  void anIdWithASpaceAtAnEndServesOnlyForARetry() throws IOException {
    identities.put(
        "old ", CallBytes.identity(backend.catalogue().encode("Echo", null, "pay", "[[],[]]")));

    assertThat(inBatch("new ", "[[],[]]", "")).isEqualTo("rejected");
    assertThat(inBatch(" new", "[[],[]]", "")).isEqualTo("rejected");
    assertThat(inBatch("old ", "[[],[]]", "")).isEqualTo("committed");
    assertThat(identities).containsOnlyKeys("old ");
  }

  @Test
  void aDescriptionIsNoPartOfACallsIdentityEvenIfItIsRefused() throws IOException {
    assertThat(described("a", "list;linked_list;array 1 0")).isEqualTo("committed");
    assertThat(alone("a", "[[],[]]")).isEqualTo("committed");
    assertThat(described("a", "nonsense")).isEqualTo("committed");
    assertThat(described("b", "nonsense")).isEqualTo("rejected");
    assertThat(identities).containsOnlyKeys("a");
  }

  private String described(String id, String description) throws IOException {
    String batch =
        "[{'id':'%s','class':'Echo','method':'pay','args':[[],[]],'exact':'described','description':'%s'}]"
            .formatted(id, description)
            .replace('\'', '"');
    return connect().ask(RawClient.post("/v1/batch", batch)).json().at("/0/status").asText();
  }

  private String alone(String id, String arguments) throws IOException {
    String request =
        RawClient.post("/v1/call/Echo/pay", arguments.replace('\'', '"'), "Idempotency-Key: " + id);
    return connect().ask(request).json().path("status").asText();
  }

  private String inBatch(String id, String arguments, String unordered) throws IOException {
    String batch =
        "[{'id':'%s','class':'Echo','method':'pay','args':%s,'unordered':[%s]}]"
            .formatted(id, arguments, unordered)
            .replace('\'', '"');
    return connect().ask(RawClient.post("/v1/batch", batch)).json().at("/0/status").asText();
  }
}
