package baton.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.SubmissionReply;
import baton.steps.calls.InternalCall;
import baton.steps.calls.JsonWriter;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class FeedLinesTest {
  @Test
  void anIndentedAnswerStaysOnOneLine() {
    JsonWriter out = new JsonWriter();
    FeedLines.wakeOrAnswer(
        new InternalCall.Answer("Hold", "h", "Charge", "e1", "{\r\n\"ref\":\"a\\nb\"}"),
        new SubmissionReply(
            SubmissionReply.Status.ABORTED, 7, 9, "{}".getBytes(StandardCharsets.UTF_8)),
        out);

    assertThat(new String(out.toByteArray(), StandardCharsets.UTF_8))
        .isEqualTo(
            """
            {"kind":"answer","entity":"Hold/h","effect":"e1","answer":{  "ref":"a\\nb"},\
            "id":"§7","status":"aborted","position":7,"time":9,"error":{}}
            """);
  }
}
