package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.ReplyJson;
import baton.server.http.exchange.Response;
import baton.steps.calls.JsonWriter;
import baton.steps.calls.Notes;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Stores one of the {@link Notes}, and answers with the text that its ID got first. */
public final class NoteRoute {
  public static final int MAX_BYTES = 100;

  private static final Refusal IN_DOUBT = Refusal.unavailable("it may or may not be stored");

  private NoteRoute() {}

  public static void post(CallRoutes calls, HttpExchange exchange, String id) {
    String text = new String(exchange.body(), 0, exchange.bodyLength(), StandardCharsets.UTF_8);
    if (exchange.rights.isLimited()) {
      throw CallRoutes.NO_LOOKUPS;
    } else if (!RequestIds.isValid(id)) {
      throw RequestIds.INVALID;
    } else if (!Notes.isValid(text)) {
      throw Refusal.malformed("a note is 1 to 100 ASCII letters, digits, hyphens or underscores");
    }
    exchange.id = id;
    calls.hand(
        exchange,
        List.of(new Submission.Call(id, Notes.callOf(text))),
        posted -> {
          SubmissionReply reply = posted.reply(0);
          if (reply != null && reply.status() == SubmissionReply.Status.CONFLICT) {
            calls.submit(
                exchange,
                List.of(new Submission.Lookup(id)),
                first -> responseTo(id, first.reply(0)));
          } else {
            exchange.respond(responseTo(id, reply));
          }
        });
  }

  private static Response responseTo(String id, SubmissionReply reply) {
    if (reply == null) {
      throw IN_DOUBT;
    }
    JsonWriter json = new JsonWriter();
    if (reply.status() != SubmissionReply.Status.ABORTED
        && reply.status() != SubmissionReply.Status.COMMITTED) {
      return Response.json(ReplyJson.reply(id, reply, json), json);
    }
    String text =
        Notes.textIn(reply.body())
            .orElseThrow(() -> new Refusal(Refusal.Kind.CONFLICT, "this ID was used for a call"));
    return Response.json(200, json.ascii("{\"note\":").string(text).mark('}'));
  }
}
