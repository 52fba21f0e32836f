package baton.server.http.admin;

import baton.World;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.pending.OverdueWork;
import baton.engine.state.DatedIds;
import baton.server.http.backend.Admin;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.ReplyJson;
import baton.server.http.exchange.Response;
import baton.steps.PendingEffect;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.JsonWriter;
import baton.steps.program.Program;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/** Lets an operator see the timers and effects that are stuck, and answer an effect by hand. */
public final class PendingRoutes {
  public static final int MAX_ANSWER_BYTES = 256 << 10;

  private static final int USUAL_LIMIT = 100;

  private static final Refusal NO_ANSWER =
      new Refusal(Refusal.Kind.UNAVAILABLE, "the cluster gave no answer; ask again");

  private final Backend backend;
  private final CallRoutes calls;

  public PendingRoutes(Backend backend, CallRoutes calls) {
    this.backend = backend;
    this.calls = calls;
  }

  public void list(HttpExchange exchange) {
    var _ =
        backend
            .admin()
            .pending(limitIn(exchange.head.uri()))
            .whenComplete(
                (pending, error) -> exchange.respondLater(() -> describe(pending, error)));
  }

  /** It reads the entity first, since the effect's class decides what an answer may be. */
  public void answer(HttpExchange exchange, String className, String key, String effectId) {
    String body = new String(exchange.body(), 0, exchange.bodyLength(), StandardCharsets.UTF_8);
    Refusal notPending =
        new Refusal(
            Refusal.Kind.UNKNOWN,
            BadCall.quote(className + "/" + key)
                + " has no pending effect "
                + BadCall.quote(effectId));
    String id =
        exchange.id == null
            ? null
            : idOfAnswer(exchange.id, className + "/" + key + "/" + effectId + body);
    calls.hand(
        exchange,
        List.of(new Submission.Inspect(className, key)),
        inspected -> {
          Program program = calls.runnableProgram();
          Optional<PendingEffect> effect =
              effectsIn(inspected.reply(0), program, className, key).stream()
                  .filter(each -> each.id().equals(effectId))
                  .findAny();
          Catalogue catalogue = program.catalogue();
          Submission submission;
          if (effect.isPresent()) {
            submission =
                new Submission.Call(
                    id != null
                        ? id
                        : DatedIds.of(inspected.reply(0).timeMillis(), UUID.randomUUID()),
                    catalogue.encode(catalogue.answer(className, key, effect.get(), body)));
          } else if (id != null) {
            submission = new Submission.Lookup(id); // An earlier try may have answered it.
          } else {
            throw notPending;
          }
          calls.hand(
              exchange,
              List.of(submission),
              catalogue,
              ran -> exchange.respond(responseTo(ran.reply(0), notPending)));
        });
  }

  /** It has the date of the sender's ID, and is the same only for a retry of the same answer. */
  private static String idOfAnswer(String sendersId, String answer) {
    UUID digest =
        UUID.nameUUIDFromBytes((sendersId + "\n" + answer).getBytes(StandardCharsets.UTF_8));
    long millis = DatedIds.millisOf(sendersId);
    return millis == DatedIds.UNDATED ? digest.toString() : DatedIds.of(millis, digest);
  }

  private static Response responseTo(SubmissionReply reply, Refusal notPending) {
    if (reply == null) {
      throw NO_ANSWER;
    } else if (reply.isGap() || reply.status() == SubmissionReply.Status.UNKNOWN) {
      throw notPending;
    }
    JsonWriter json = new JsonWriter();
    return Response.json(
        ReplyJson.reply(World.internalRequestId(reply.position()), reply, json), json);
  }

  private static List<PendingEffect> effectsIn(
      SubmissionReply inspected, Program program, String className, String key) {
    if (inspected == null) {
      throw NO_ANSWER;
    }
    return program.entityTypes().stream()
        .filter(
            type ->
                inspected.status() == SubmissionReply.Status.INSPECTED
                    && type.name().equals(className))
        .flatMap(
            type -> program.newRunner(null).pendingEffects(type, key, inspected.body()).stream())
        .toList();
  }

  private static int limitIn(String uri) {
    try {
      List<String> given = new QueryStringDecoder(uri).parameters().get("limit");
      int limit = given == null ? USUAL_LIMIT : Integer.parseInt(given.getLast());
      if (limit >= 1) {
        return Math.min(limit, Admin.Pending.MAX);
      }
    } catch (IllegalArgumentException e) {
      // Refused below, in the same words as a number that is too small.
    }
    throw Refusal.malformed("limit must be a whole number above zero");
  }

  private static Response describe(Admin.Pending pending, Throwable error) {
    if (error != null) {
      throw NO_ANSWER;
    }
    return AdminRoutes.json(
        Map.of(
            "pending",
            pending.oldest().stream().map(PendingRoutes::describe).toList(),
            "effectBacklogs",
            pending.effectBacklogs(),
            "silentWorkers",
            pending.silentWorkers()));
  }

  private static Map<String, Object> describe(OverdueWork overdue) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("kind", overdue.effectId() == null ? "wake" : "effect");
    fields.put("entity", overdue.entity());
    fields.put("type", overdue.effectName());
    fields.put("effect", overdue.effectId());
    fields.put("since", overdue.sinceMillis());
    fields.put("failures", overdue.failures());
    fields.put("lastError", overdue.lastError());
    fields.values().removeIf(Objects::isNull);
    return fields;
  }
}
