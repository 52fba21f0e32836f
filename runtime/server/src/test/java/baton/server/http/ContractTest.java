package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.SubmissionReply;
import baton.engine.state.DatedIds;
import baton.server.http.RawClient.Answer;
import baton.server.http.backend.CallGroup;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContractTest extends ServerFixture {
  @Test
  void commitsAndAborts() throws IOException {
    RawClient client = connect();
    Answer said = client.ask(post("/v1/call/Echo/say", "[\"hi\"]", "Idempotency-Key: a \"b"));
    Answer failed = client.ask(post("/v1/call/Echo/fail", ""));

    assertThat(said.status()).isEqualTo(200);
    assertThat(said.body())
        .isEqualTo(
            """
            {"id":"a \\"b","status":"committed","position":7,"time":99,"result":"hi"}\
            """);
    assertThat(failed.status()).isEqualTo(422);
    assertThat(failed.json().get("id").asText()).isNotEmpty();
    assertThat(failed.json().at("/error/type").asText())
        .isEqualTo("java.lang.IllegalStateException");
  }

  @Test
  void anIdThatTheServerMakesIsNotOlderThanTheLog() throws IOException {
    backend.logTimeMillis = System.currentTimeMillis() + 86_400_000;
    Answer answer = connect().ask(post("/v1/call/Echo/say", "[\"hi\"]"));
    assertThat(DatedIds.millisOf(answer.json().get("id").asText()))
        .isEqualTo(backend.logTimeMillis);
  }

  @Test
  void aKeyMayHoldAnyCharacter() throws IOException {
    Answer answer = connect().ask(post("/v1/call/Door/a%2Fb+c%20%E2%82%AC/knock?x=1", "{}"));
    assertThat(answer.json().get("result").asText()).isEqualTo("a/b+c €");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/call/Echo/say         | [1]    | 400
          /v1/call/Echo/say         | ["a"   | 400
          /v1/call/Door/%FF/knock   | []     | 400
          /v1/call/Door/%4/knock    | []     | 400
          /v1/call/Door/d/toString  | []     | 404
          /v1/call/Door/knock       | []     | 404
          /v1/call/Echo/e/say       | ["a"]  | 404
          /v1/call/Nobody/say       | ["a"]  | 404
          /v2/call/Echo/say         | ["a"]  | 404
          /v1/batch                 | {}     | 400
          /v1/batch | [{"id":"1","class":"Echo","method":"say","args":["a"]}, | 400
          """)
  void refusedCallsNeverReachTheWorker(String path, String body, int status) throws IOException {
    RawClient client = connect();
    Answer answer = client.ask(post(path, body));

    assertThat(answer.status()).isEqualTo(status);
    assertThat(answer.json().get("status").asText()).isEqualTo("rejected");
    assertThat(backend.called).hasValue(0);
    assertThat(client.ask(get("/healthz")).status()).isEqualTo(200);
  }

  @Test
  void anIdHasAtMost128Characters() throws IOException {
    RawClient client = connect();
    String header = "Idempotency-Key: " + "i".repeat(128);
    assertThat(client.ask(post("/v1/call/Echo/fail", "", header)).status()).isEqualTo(422);
    assertThat(client.ask(post("/v1/call/Echo/fail", "", header + "i")).status()).isEqualTo(400);
  }

  @Test
  void eachEntryOfABatchStandsAlone() throws IOException {
    String batch =
        """
        [{"id":"1","class":"Echo","method":"say","args":["a"]},
         {"id":"2","class":"Echo","method":"say","args":[[{"deep":[1]}],2]},
         {"args":{"text":"late"},"method":"say","class":"Echo","id":"3","extra":[1]},
         {"id":"4","class":"Door","method":"knock","args":[],"key":"late key"},
         {"id":"5","class":"Echo","method":"say","args":["a"],"key":"not static"},
         7,
         {"class":"Echo","method":"say","args":["no ID"]},
         {"id":"8","class":"Echo","key":null,"method":"fail","args":["overloaded"]}]
        """;
    JsonNode replies = connect().ask(post("/v1/batch", batch)).json();

    assertThat(replies.findValuesAsText("status"))
        .containsExactly(
            "committed",
            "rejected",
            "committed",
            "committed",
            "rejected",
            "rejected",
            "rejected",
            "aborted");
    assertThat(replies.findValuesAsText("id")).containsExactly("1", "2", "3", "4", "5", "8");
    assertThat(replies.findValuesAsText("result")).containsExactly("a", "late", "late key");
    assertThat(backend.called).hasValue(4);
    assertThat(connect().ask(post("/v1/batch", "[]")).body()).isEqualTo("[]");
  }

  @Test
  void sizesAreBoundedExactly() throws IOException {
    RawClient client = connect();
    String largest = "[\"" + "x".repeat((1 << 20) - 4) + "\"]";
    String tooLarge = largest.replace("[", "[ ");

    assertThat(client.ask(post("/v1/call/Echo/say", largest)).status()).isEqualTo(200);
    assertThat(client.ask(post("/v1/call/Echo/say", tooLarge)).status()).isEqualTo(413);
    assertThat(client.ask(batchOf(1, largest)).json().at("/0/status").asText())
        .isEqualTo("committed");
    assertThat(client.ask(batchOf(1, tooLarge)).json().at("/0/error/type").asText())
        .isEqualTo("too_large");
    assertThat(client.ask(batchOf(17, largest)).status()).isEqualTo(413);
    assertThat(client.ask(batchOf(10_001, "[\"a\"]")).status()).isEqualTo(413);
    assertThat(backend.submitted).hasValue(2);
    assertThat(client.ask(batchOf(10_000, "[\"a\"]")).json()).hasSize(10_000);
  }

  @Test
  void conflictsDoubtsAndUnknownIds() throws Exception {
    RawClient client = connect();
    assertThat(client.ask(get("/v1/requests/none")).status()).isEqualTo(404);

    backend.keepsCallGroups = true;
    client.send(post("/v1/call/Echo/fail", ""));
    CallGroup unnamed = backend.kept.take();
    assertThat(DatedIds.millisOf(unnamed.submissions().getFirst().name()))
        .as("the server's own ID has a date")
        .isLessThanOrEqualTo(System.currentTimeMillis());
    unnamed.answer(0, new SubmissionReply(SubmissionReply.Status.CONFLICT, 0, 0, new byte[0]));
    assertThat(client.read().status()).isEqualTo(409);

    client.send(post("/v1/call/Echo/fail", "", "Idempotency-Key: k"));
    backend.kept.take().retryRest();
    Answer doubt = client.read();
    assertThat(doubt.status()).isEqualTo(503);
    assertThat(doubt.headers()).containsKey("retry-after");
    assertThat(doubt.body()).startsWith("{\"id\":\"k\",\"status\":\"retry\"");
  }

  @Test
  void manyIdsAreLookedUpAtOnceOrNotAtAll() throws Exception {
    RawClient client = connect();
    for (String body : List.of("", "{}", "[]", "[1]", "[\"\"]", "[\"a\"", "[\"a\"] 1")) {
      assertThat(client.ask(post("/v1/requests", body)).status()).as(body).isEqualTo(400);
    }
    String most = "[" + "\"a\",".repeat(9_999);
    assertThat(client.ask(post("/v1/requests", most + "\"a\"]")).json()).hasSize(10_000);
    assertThat(client.ask(post("/v1/requests", most + "\"a\",\"a\"]")).status()).isEqualTo(400);

    backend.keepsCallGroups = true;
    client.send(post("/v1/requests", "[\"a\", \"b\", \"c\"]"));
    CallGroup lookups = backend.kept.take();
    lookups.answer(0, new SubmissionReply(SubmissionReply.Status.COMMITTED, 0, 0, new byte[0]));
    lookups.answer(1, new SubmissionReply(SubmissionReply.Status.UNKNOWN, 0, 0, new byte[0]));
    lookups.answer(2, new SubmissionReply(SubmissionReply.Status.ABORTED, 0, 0, new byte[0]));
    assertThat(client.read().body()).isEqualTo("[true,false,true]");

    client.send(post("/v1/requests", "[\"a\"]"));
    backend.kept.take().retryRest();
    assertThat(client.read().status()).isEqualTo(503);
  }

  @Test
  void aWorkerThatIsNotServingIsAliveButNotReady() throws IOException {
    backend.isReady = false;
    RawClient client = connect();

    assertThat(client.ask(get("/healthz")).status()).isEqualTo(200);
    assertThat(client.ask(get("/readyz")).status()).isEqualTo(503);
    assertThat(client.ask(batchOf(3, "[\"a\"]")).status()).isEqualTo(503);
    assertThat(client.ask(get("/metrics")).body())
        .contains("baton_calls_total{status=\"retry\"} 3.0");
  }

  private static String batchOf(int entries, String arguments) {
    String entry =
        "{\"id\":\"i\",\"class\":\"Echo\",\"method\":\"say\",\"args\":" + arguments + "}";
    return post("/v1/batch", "[" + String.join(",", Collections.nCopies(entries, entry)) + "]");
  }
}
