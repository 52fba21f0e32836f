package baton.server.feed;

import baton.abi.EntityType;
import baton.engine.batch.SubmissionReply;
import baton.engine.state.StateKey;
import baton.server.archive.Mark;
import baton.steps.UnreadableState;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.InternalCall;
import baton.steps.calls.JsonWriter;
import baton.steps.program.Program;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Writes the lines of the feed and of an export, each one JSON object. */
final class FeedLines {
  private final Program.StateWriter states;
  private final Program.StateTest isAtADroppedWait;
  private final Map<String, EntityType> types = new HashMap<>();

  private final Supplier<Optional<Program>> earlier;

  FeedLines(Program program) {
    this(program, Optional::empty);
  }

  /**
   * The earlier code is for stored forms that migrations have replaced so long ago that the program
   * no longer reads them, and for runs at a wait that it no longer has, which were not cancelled at
   * the time. A later change of that entity follows such a line.
   */
  FeedLines(Program program, Supplier<Optional<Program>> earlier) {
    this.earlier = earlier;
    states = program.newStateWriter();
    isAtADroppedWait = program.newDroppedWaitTest();
    program.entityTypes().forEach(type -> types.put(type.name(), type));
  }

  /** Whether it is one of the application's entities, and not something of Baton's own. */
  static boolean isShown(StateKey name) {
    return name.isEntity() && !HiddenIndex.isNode(name.typeName());
  }

  static void mark(Mark mark, JsonWriter out) {
    out.ascii("{\"kind\":\"mark\",\"through\":").number(mark.position());
    out.ascii(",\"mark\":").string(mark.toString()).ascii("}\n");
  }

  static void reply(String id, SubmissionReply reply, JsonWriter out) {
    endWithReply(id, reply, out.ascii("{\"kind\":\"reply\""));
  }

  /** Its ID is the one that the application saw. */
  static void wakeOrAnswer(InternalCall call, SubmissionReply reply, JsonWriter out) {
    out.ascii("{\"kind\":").string(call instanceof InternalCall.Wake ? "wake" : "answer");
    out.ascii(",\"entity\":").string(call.entity());
    if (call instanceof InternalCall.Answer answer) {
      // A receiver may have indented it. Within a string, JSON has no bare line break.
      String json = answer.json().replace('\n', ' ').replace('\r', ' ');
      out.ascii(",\"effect\":").string(answer.effectId());
      out.ascii(",\"answer\":").raw(json.getBytes(StandardCharsets.UTF_8));
    }
    endWithReply("§" + reply.position(), reply, out);
  }

  private static void endWithReply(String id, SubmissionReply reply, JsonWriter out) {
    boolean isCommitted = reply.status() == SubmissionReply.Status.COMMITTED;
    out.ascii(",\"id\":").string(id);
    out.ascii(isCommitted ? ",\"status\":\"committed\"" : ",\"status\":\"aborted\"");
    out.ascii(",\"position\":").number(reply.position());
    out.ascii(",\"time\":").number(reply.timeMillis());
    out.ascii(isCommitted ? ",\"result\":" : ",\"error\":").raw(reply.body()).ascii("}\n");
  }

  /** The fields as this code shows them. Empty if it cannot decode them. */
  Optional<String> fieldsOf(StateKey entity, byte[] stored) {
    try {
      Optional<String> fields =
          Optional.ofNullable(types.get(entity.typeName()))
              .map(type -> states.json(type, entity.key(), stored));
      return fields.isPresent() && isAtADroppedWait.test(entity.typeName(), entity.key(), stored)
          ? earlierFieldsOf(entity, stored).or(() -> fields)
          : fields;
    } catch (UnreadableState _) {
      return earlierFieldsOf(entity, stored);
    }
  }

  private Optional<String> earlierFieldsOf(StateKey entity, byte[] stored) {
    return earlier.get().flatMap(code -> new FeedLines(code).fieldsOf(entity, stored));
  }

  /**
   * The stored form is null after a deletion. Returns false if it cannot be decoded, and then
   * writes a line of another kind, which no reader can take for a deletion.
   */
  boolean change(StateKey entity, byte[] stored, JsonWriter out) {
    String fields = stored == null ? "null" : fieldsOf(entity, stored).orElse(null);
    if (fields == null) {
      out.ascii("{\"kind\":\"unreadable\",\"entity\":").string(entity.toString());
      out.ascii(",\"stored\":").string(Base64.getEncoder().encodeToString(stored)).ascii("}\n");
      return false;
    }
    out.ascii("{\"kind\":\"change\",\"entity\":").string(entity.toString()).ascii(",\"fields\":");
    out.raw(fields.getBytes(StandardCharsets.UTF_8)).ascii("}\n");
    return true;
  }
}
