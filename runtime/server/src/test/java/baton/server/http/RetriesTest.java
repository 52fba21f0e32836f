package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.RequestRecord;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.CallGroup;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.CallBytes;
import baton.steps.calls.Catalogue;
import baton.steps.calls.UnorderedArrays;
import baton.steps.release.CompilerRelease;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which calls count as retries of the first under their ID, on every route. */
class RetriesTest extends ServerFixture {
  private static final long KEY = 5;

  private static final Catalogue OF_0_4_0 =
      Catalogue.of(
          List.of(EchoBackend.class.getNestMembers()),
          new EchoBackend().entityTypes(),
          CompilerRelease.V0_4_0);

  private final RememberingBackend remembering = new RememberingBackend();

  private final Map<String, RequestRecord> identities = new ConcurrentHashMap<>();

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
      RequestRecord own = recordOf(call.call());
      return identities
              .computeIfAbsent(call.requestId(), _ -> own)
              .isRetriedBy(call.call(), own.fingerprint(), KEY)
          ? SubmissionReply.Status.COMMITTED
          : SubmissionReply.Status.CONFLICT;
    }
  }

  private static RequestRecord recordOf(byte[] call) {
    var reply = new SubmissionReply(SubmissionReply.Status.COMMITTED, 7, 9, new byte[] {'1'});
    RequestRecord record = RequestRecord.of(call, CallBytes.fingerprint(call, KEY), KEY, reply);
    return RequestRecord.decode(record.encode(new ByteWriter()));
  }

  @BeforeEach
  void serve() throws IOException {
    server = HttpServer.start(HttpSettings.loopback(0), remembering, registry);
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
    identities.put("old ", recordOf(backend.catalogue().encode("Echo", null, "pay", "[[],[]]")));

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

  @Test
  void digestsThatBothCallsGiveMustAgree() throws IOException {
    assertThat(digested("a", "x.y")).isEqualTo("committed");
    assertThat(digested("a", "x.y")).isEqualTo("committed");
    assertThat(digested("a", "x")).isEqualTo("committed");
    assertThat(alone("a", "[[],[]]")).isEqualTo("committed");
    assertThat(digested("a", "x.z")).isEqualTo("rejected");
    assertThat(digested("a", "z")).isEqualTo("rejected");
    assertThat(alone("b", "[[],[]]")).isEqualTo("committed");
    assertThat(digested("b", "x.y")).isEqualTo("committed");
    assertThat(digested("c", "x..y")).isEqualTo("rejected");
    assertThat(identities).containsOnlyKeys("a", "b");
  }

  @Test
  void aJarThatKnewNoDigestsHidesNoConflictOfItsSuccessor() throws IOException {
    remembering.earlierCatalogues = List.of(OF_0_4_0);

    assertThat(digested("a", "x")).isEqualTo("committed");
    assertThat(digested("a", "y")).isEqualTo("rejected");
  }

  @Test
  void theSetsOfACallThatAnEarlierJarLoggedAreGuessed() throws IOException {
    remembering.earlierCatalogues = List.of(OF_0_4_0);
    byte[] json = "[[\"ann\",\"bob\"],[1,900]]".getBytes(StandardCharsets.UTF_8);
    UnorderedArrays sets = UnorderedArrays.at(Set.of("/1"));
    identities.put("a", recordOf(OF_0_4_0.encode("Echo", null, "pay", json, 0, json.length, sets)));

    assertThat(alone("a", "[['ann','bob'],[900,1]]")).isEqualTo("committed");
    assertThat(alone("a", "[['bob','ann'],[1,900]]")).isEqualTo("rejected");
  }

  @Test
  void soAreTheyForARetryThatGivesDigests() throws IOException {
    remembering.earlierCatalogues = List.of(OF_0_4_0);
    byte[] json = "[[],[]]".getBytes(StandardCharsets.UTF_8);
    UnorderedArrays sets = UnorderedArrays.at(Set.of("/1"));
    identities.put("a", recordOf(OF_0_4_0.encode("Echo", null, "pay", json, 0, json.length, sets)));

    assertThat(digested("a", "0")).isEqualTo("committed");
  }

  private String digested(String id, String digests) throws IOException {
    String batch =
        "[{'id':'%s','class':'Echo','method':'pay','args':[[],[]],'digests':'%s'}]"
            .formatted(id, digests)
            .replace('\'', '"');
    return connect().ask(RawClient.post("/v1/batch", batch)).json().at("/0/status").asText();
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
