package baton.server.http.admin;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.ReplyJson;
import baton.server.http.exchange.Response;
import baton.steps.calls.BadCall;
import baton.steps.calls.JsonWriter;
import baton.steps.calls.ResultDetails;
import baton.steps.program.Program;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads a run, waits for its end, and cancels it. */
public final class RunRoutes {
  /** It is under the time after which a connection gives up on any answer. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(25);

  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(10);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(250);

  /** A pause is this part of the time so far, so it adds little to any wait. */
  private static final int PAUSES_TO_A_WAIT = 8;

  /**
   * A worker that is leaving ends each wait, but not at once, or its client would ask in a loop.
   */
  private static final Duration WAIT_WHILE_DRAINING = Duration.ofSeconds(1);

  private final Backend backend;
  private final CallRoutes calls;

  public RunRoutes(Backend backend, CallRoutes calls) {
    this.backend = backend;
    this.calls = calls;
  }

  public void read(HttpExchange exchange, String className, String keyInPath) {
    exchange.rights.requireRuns(className);
    Query query = new Query(exchange.head.uri(), "wait", "key");
    Duration patience = query.text("wait").map(RunRoutes::patience).orElse(Duration.ZERO);
    // So a signed-in user sees only the runs that have the ID of a request of theirs as their key.
    poll(exchange, className, exchange.storedId(query.key(keyInPath)), patience, false);
  }

  public void cancel(HttpExchange exchange, String className, String key) {
    boolean force = new Query(exchange.head.uri(), "force").isSet("force");
    calls.call(exchange, catalogue -> catalogue.encodeRunCancel(className, key, force));
  }

  private static Duration patience(String seconds) {
    if (!seconds.matches("\\d{1,18}(\\.\\d{1,9})?")) {
      throw Refusal.malformed("wait must be a number of seconds");
    }
    Duration wanted = Duration.parse("PT" + seconds + "S");
    return wanted.compareTo(LONGEST_WAIT) < 0 ? wanted : LONGEST_WAIT;
  }

  private void poll(
      HttpExchange exchange,
      String className,
      String key,
      Duration patience,
      boolean wasUnfinished) {
    Program program = calls.runnableProgram();
    byte[] read;
    try {
      read = program.catalogue().encodeRunStatus(className, key);
    } catch (BadCall mismatch) {
      calls.respondIfCodeIsCurrent(
          exchange, program, Response.refusing(null, Refusal.of(mismatch)));
      return;
    }
    calls.hand(
        exchange,
        List.of(Submission.Call.read(read)),
        callGroup -> {
          exchange.requireAdmitted();
          SubmissionReply reply = callGroup.reply(0);
          long waitedNanos = System.nanoTime() - exchange.arrivedNanos();
          long leftNanos = patience.toNanos() - waitedNanos;
          if (wasUnfinished && isNotFound(reply)) {
            exchange.respond(statusAsOf("{\"state\":\"deleted\"}", reply));
            return;
          } else if (leftNanos <= 0 || !isUnfinished(reply)) {
            exchange.respond(describe(reply, className + "/" + key));
            return;
          }
          long pauseNanos =
              Math.clamp(
                  waitedNanos / PAUSES_TO_A_WAIT,
                  SHORTEST_PAUSE.toNanos(),
                  LONGEST_PAUSE.toNanos());
          CompletableFuture.delayedExecutor(
                  Math.min(pauseNanos, leftNanos), TimeUnit.NANOSECONDS, exchange::continueLater)
              .execute(
                  () -> {
                    if (backend.isDraining() && waitedNanos > WAIT_WHILE_DRAINING.toNanos()) {
                      exchange.requireAdmitted();
                      exchange.respond(describe(reply, className + "/" + key));
                    } else {
                      poll(exchange, className, key, patience, true);
                    }
                  });
        });
  }

  private static boolean isUnfinished(SubmissionReply reply) {
    return reply != null
        && reply.status() == SubmissionReply.Status.READ
        && (begins(reply, "{\"state\":\"waiting\"") || begins(reply, "{\"state\":\"new\""));
  }

  private static Response describe(SubmissionReply reply, String run) {
    if (reply != null && reply.status() == SubmissionReply.Status.READ) {
      return statusAsOf(
          ResultDetails.resultIn(new String(reply.body(), StandardCharsets.UTF_8)), reply);
    } else if (isNotFound(reply)) {
      throw new Refusal(Refusal.Kind.UNKNOWN, "there is no " + BadCall.quote(run));
    }
    JsonWriter json = new JsonWriter();
    return Response.json(ReplyJson.reply(null, reply, json), json);
  }

  private static Response statusAsOf(String status, SubmissionReply read) {
    String json = status.substring(0, status.length() - 1) + ",\"asOf\":" + read.position() + "}";
    return Response.json(json.getBytes(StandardCharsets.UTF_8));
  }

  private static boolean isNotFound(SubmissionReply reply) {
    return reply != null && begins(reply, "{\"type\":\"baton.NotFound\"");
  }

  /** Baton itself writes the first member of these bodies, so their beginning is enough. */
  private static boolean begins(SubmissionReply reply, String ascii) {
    return reply.body().length >= ascii.length()
        && new String(reply.body(), 0, ascii.length(), StandardCharsets.US_ASCII).equals(ascii);
  }
}
