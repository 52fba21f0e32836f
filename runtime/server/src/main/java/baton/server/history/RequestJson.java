package baton.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.replay.CallsInOrder;
import baton.steps.Facts;
import baton.steps.LogLine;
import baton.steps.Outcome;
import baton.steps.calls.CallJson;
import baton.steps.calls.CallerBytes;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.InternalCall;
import baton.steps.calls.JsonWriter;
import baton.steps.program.Program;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** One request and what it did, as one line of JSON. */
final class RequestJson {
  private RequestJson() {}

  static String of(
      Program program,
      Program.StateWriter states,
      Facts facts,
      Submission.Call call,
      CallsInOrder.Result result) {
    JsonWriter out = new JsonWriter();
    out.ascii("{\"position\":").number(facts.position());
    out.ascii(",\"time\":").string(Instant.ofEpochMilli(facts.timeMillis()).toString());
    writeCall(program, facts, call, out);
    switch (result.outcome()) {
      case Outcome.Committed committed ->
          out.ascii(",\"status\":\"committed\",\"result\":").raw(orNull(committed.resultJson()));
      case Outcome.Aborted aborted ->
          out.ascii(",\"status\":\"aborted\",\"error\":").raw(orNull(aborted.errorJson()));
      default -> throw new IllegalArgumentException("the request has not ended");
    }
    writeLog(result.outcome().log().lines(), out);
    writeEntities(states, result.touched(), out);
    return new String(out.mark('}').toByteArray(), UTF_8);
  }

  /** The fields, or {@code null} for an entity that does not exist. */
  static String fieldsOf(Program.StateWriter states, EntityType type, String key, byte[] stored) {
    return stored == null ? "null" : states.json(type, key, stored);
  }

  /** The ID of a wake or an answer is the one that the application saw. */
  static String idOf(long position, Submission.Call call) {
    return InternalCall.isInternal(call.call()) ? "§" + position : call.requestId();
  }

  private static void writeCall(
      Program program, Facts facts, Submission.Call call, JsonWriter out) {
    out.ascii(",\"id\":").string(idOf(facts.position(), call));
    if (!InternalCall.isInternal(call.call())) {
      CallJson json = CallJson.of(call.call());
      out.ascii(",\"workflow\":").string(program.workflowOf(call.call()));
      if (json.key() != null) {
        out.ascii(",\"key\":").string(json.key());
      }
      out.ascii(",\"args\":").raw(json.arguments().getBytes(UTF_8));
      if (CallerBytes.in(call.call()) instanceof byte[] caller) {
        out.ascii(",\"caller\":").string(CallerBytes.textsIn(caller)[0]);
      }
      return;
    }
    InternalCall internal = InternalCall.decode(call.call());
    String kind =
        switch (internal) {
          case InternalCall.Wake _ -> "wake";
          case InternalCall.Answer _ -> "answer";
          case InternalCall.Rewrite _, InternalCall.RenewFences _ -> "rewrite";
        };
    out.ascii(",\"kind\":").string(kind).ascii(",\"entity\":").string(internal.entity());
    if (internal instanceof InternalCall.Answer answer) {
      out.ascii(",\"effect\":")
          .string(answer.effectId())
          .ascii(",\"answer\":")
          .string(answer.json());
    }
  }

  private static void writeLog(List<LogLine> lines, JsonWriter out) {
    for (int i = 0; i < lines.size(); i++) {
      out.ascii(i == 0 ? ",\"log\":[" : ",")
          .string(lines.get(i).level() + " " + lines.get(i).text());
    }
    out.ascii(lines.isEmpty() ? "" : "]");
  }

  /** An entity that the request only read has no "after". */
  private static void writeEntities(
      Program.StateWriter states, List<CallsInOrder.Touch> touched, JsonWriter out) {
    String separator = "";
    out.ascii(",\"entities\":[");
    for (CallsInOrder.Touch each : touched) {
      if (!HiddenIndex.isNode(each.type().name())) {
        out.ascii(separator).ascii("{\"entity\":").string(each.type().name() + "/" + each.key());
        out.ascii(",\"before\":")
            .raw(fieldsOf(states, each.type(), each.key(), each.before()).getBytes(UTF_8));
        if (!Arrays.equals(each.before(), each.after())) {
          out.ascii(",\"after\":")
              .raw(fieldsOf(states, each.type(), each.key(), each.after()).getBytes(UTF_8));
        }
        out.mark('}');
        separator = ",";
      }
    }
    out.mark(']');
  }

  private static byte[] orNull(byte[] json) {
    return json.length == 0 ? "null".getBytes(UTF_8) : json;
  }
}
