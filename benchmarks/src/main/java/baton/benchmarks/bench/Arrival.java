package baton.benchmarks.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import baton.benchmarks.drive.DriverRequest;
import baton.benchmarks.drive.HttpEncoding;
import baton.benchmarks.report.RunSamples;
import baton.workloads.Auditor;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.function.Consumer;

/** One request of a workload. Its time of arrival counts from the first measured second. */
class Arrival implements DriverRequest {
  /** Where one sender's answers go, and when the measured seconds begin, on both clocks. */
  record Recording(
      RunSamples samples,
      Auditor auditor,
      long zeroNanos,
      long zeroEpochMillis,
      Consumer<String> wrongAnswers) {
    long sinceZero(long nowNanos) {
      return nowNanos - zeroNanos;
    }
  }

  final long index;
  final long dueNanos;
  final Recording recording;
  private final WorkloadCall call;

  Arrival(long index, WorkloadCall call, long dueNanos, Recording recording) {
    this.index = index;
    this.call = call;
    this.dueNanos = dueNanos;
    this.recording = recording;
  }

  @Override
  public WorkloadCall call() {
    return call;
  }

  /** Nearly every reply is a commit, whose result goes to the auditor as it streams by. */
  @Override
  public boolean read(JsonParser json, long now) throws IOException {
    String id = null;
    String status = null;
    JsonNode error = null;
    Boolean sold = null;
    long timeMillis = 0;
    for (String field; (field = json.nextFieldName()) != null; json.skipChildren()) {
      json.nextToken();
      switch (field) {
        case "id" -> id = json.getText();
        case "status" -> status = json.getText();
        case "time" -> timeMillis = json.getValueAsLong();
        case "error" -> error = HttpEncoding.JSON.readTree(json);
        case "result" -> {
          if ("committed".equals(status)) {
            sold = recording.auditor.committed(index, call, json);
          }
        }
        default -> {}
      }
    }
    if (sold != null && call.id().equals(id)) {
      recording.samples.answered(call.hot(), true, sold, dueNanos, recording.sinceZero(now));
      if (sold) {
        recording.samples.placed(
            dueNanos, MILLISECONDS.toNanos(timeMillis - recording.zeroEpochMillis));
      }
      return true;
    }
    ObjectNode reply = HttpEncoding.JSON.createObjectNode().put("id", id).put("status", status);
    return take(reply.set("error", error), now);
  }

  /** Takes any reply but a commit with this request's ID and a result. */
  @Override
  public void answered(JsonNode reply, long now) {
    if (!call.id().equals(reply.path("id").textValue()) || !isExpectedAbort(reply)) {
      recording.wrongAnswers.accept(reply.toString());
    }
    recording.samples.answered(call.hot(), false, false, dueNanos, recording.sinceZero(now));
  }

  @Override
  public void retried(long now) {
    recording.samples.retried(recording.sinceZero(now));
  }

  @Override
  public void abandoned() {
    recording.samples.unanswered(call.hot(), dueNanos);
  }

  /** The examples break no rule and no limit, so only their own exceptions may abort them. */
  private static boolean isExpectedAbort(JsonNode reply) {
    String type = reply.path("error").path("type").asText();
    return HttpEncoding.isAborted(reply)
        && !type.equals("baton.Unsupported")
        && !type.equals("baton.LimitExceeded");
  }
}
