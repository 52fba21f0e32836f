package baton.benchmarks.faults;

import baton.benchmarks.drive.HttpEncoding;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.calls.HiddenMembers;
import baton.testkit.Call;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import baton.testkit.json.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Judges the history of a cluster that began empty and had no other clients. */
public final class Checker {
  /**
   * From outside, one symptom may have several causes. At least one of these promises is broken.
   */
  public record Violation(Set<Promise> promises, String evidence) {}

  private static final Set<String> BATONS_OWN_ABORTS =
      Set.of("baton.LimitExceeded", "baton.Unsupported");

  private static final Comparator<JsonNode> BY_POSITION =
      Comparator.comparingLong(Checker::positionOf);

  /** How far the cluster's clock may have run ahead of the client's during a history. */
  private static final long CLOCK_ERROR_MILLIS = 1_000;

  /** The oracle undoes each by running the whole history again, so only a sample is run. */
  private static final int MOST_VERIFIED_ABORTED_STRETCHES = 3;

  private final Testkit oracle;
  private final boolean trustsLimits;
  private final Duration repliesKept;
  private final List<Violation> violations = new ArrayList<>();
  private int abortedStretches;

  /** For a cluster whose replies never expire. */
  public Checker(Testkit oracle, boolean trustsLimits) {
    this(oracle, trustsLimits, Duration.ZERO);
  }

  /**
   * @param oracle the uncompiled application, still empty
   * @param trustsLimits whether to accept Baton's own aborts, which uncompiled classes never give
   * @param repliesKept the cluster's {@code keepRepliesSeconds}, or zero if nothing may expire
   */
  Checker(Testkit oracle, boolean trustsLimits, Duration repliesKept) {
    this.repliesKept = repliesKept;
    this.oracle = oracle;
    this.trustsLimits = trustsLimits;
  }

  /** For a run without wakes and answers. */
  public List<Violation> check(List<Observation> replies) {
    return check(new History(replies, List.of(), List.of(), History.NONE, History.NONE));
  }

  List<Violation> check(History history) {
    List<Observation> replies = history.replies();
    List<Observation> serial =
        new ArrayList<>(oneForEachId(replies.stream().filter(seen -> !seen.isRead()).toList()));
    checkPositionsAndTimes(
        Stream.concat(serial.stream().map(Observation::reply), history.wakesAndAnswers().stream())
            .sorted(BY_POSITION)
            .toList());
    checkHorizons(replies, serial);
    checkRetention(replies, serial);
    replies.stream().filter(Observation::isRead).forEach(serial::add);
    // A read follows the request at its position. Among reads as of one position, any order is
    // right.
    serial.sort(
        Comparator.comparingLong(Observation::position)
            .thenComparing(Observation::isRead)
            .thenComparingLong(Observation::sentNanos));
    checkRealTimeOrder(serial);
    if (history.hasFeed()
        && !serial.isEmpty()
        && serial.getLast().position() > history.lastMark()) {
      broken("the feed ends at " + history.lastMark() + ", before the last reply", Promise.WHOLE);
    } else {
      replay(serial, history);
    }
    return violations;
  }

  /** Each result has the ID's first sending, and its first reply. */
  private List<Observation> oneForEachId(List<Observation> history) {
    Map<String, Long> firstSentNanos = new HashMap<>();
    history.forEach(seen -> firstSentNanos.merge(seen.id(), seen.sentNanos(), Math::min));
    Map<String, Observation> firsts = new LinkedHashMap<>();
    for (Observation seen :
        history.stream().sorted(Comparator.comparingLong(Observation::answeredNanos)).toList()) {
      Observation first = firsts.get(seen.id());
      if (seen.reply().isNull()) {
        broken(seen.id() + " was never answered", Promise.WHOLE);
      } else if (seen.isRightlyExpired()) {
        continue;
      } else if (!seen.ran()) {
        broken(
            seen.id() + " got no place in the order: " + seen.reply(),
            first == null ? Promise.WHOLE : Promise.ONCE);
      } else if (first == null) {
        firsts.put(
            seen.id(),
            new Observation(
                seen.request(), firstSentNanos.get(seen.id()), seen.answeredNanos(), seen.reply()));
      } else if (!first.reply().equals(seen.reply())) {
        broken(
            seen.id() + " got " + first.reply() + " and later " + seen.reply(),
            Promise.DURABLE,
            Promise.ONCE);
      }
    }
    return List.copyOf(firsts.values());
  }

  /**
   * A 410 is judged by the horizon that it names, so later replies must bear that horizon out.
   * Otherwise a cluster could excuse any lost request by naming a late one.
   */
  private void checkHorizons(List<Observation> replies, List<Observation> firsts) {
    NavigableMap<Long, Long> horizonsByNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    replies.stream()
        .filter(Observation::isRightlyExpired)
        .sorted(Comparator.comparingLong(Observation::answeredNanos))
        .forEachOrdered(
            seen ->
                horizonsByNanos.put(
                    seen.answeredNanos(),
                    Math.max(seen.horizonMillis(), horizonsByNanos.lastEntry().getValue())));
    for (Observation seen : replies) {
      long horizon = horizonsByNanos.lowerEntry(seen.sentNanos()).getValue();
      if (seen.ran() && seen.isDatedBefore(horizon)) {
        broken(seen.id() + " got no 410, though the horizon was at " + horizon, Promise.ONCE);
      }
    }
    for (Observation seen : firsts) {
      long horizon = horizonsByNanos.lowerEntry(seen.sentNanos()).getValue();
      if (seen.timeMillis() < horizon) {
        broken(
            "the horizon " + horizon + " was ahead of the time at which " + seen.id() + " ran",
            Promise.ONCE);
        return;
      }
    }
  }

  /**
   * A history may end with its 410s, and then no later reply can refute their horizon. So each is
   * also held against the time that has really passed.
   */
  private void checkRetention(List<Observation> replies, List<Observation> firsts) {
    long offsetMillis = clockOffsetMillis(firsts);
    for (Observation seen : replies.stream().filter(Observation::isRightlyExpired).toList()) {
      long nowMillis = millisOf(seen.answeredNanos()) + offsetMillis + CLOCK_ERROR_MILLIS;
      if (repliesKept.isZero()) {
        broken(seen.id() + " got a 410, though replies are kept for ever", Promise.ONCE);
        return;
      } else if (seen.horizonMillis() > nowMillis - repliesKept.toMillis()) {
        broken(
            "%s got a 410 with the horizon %d, which is under %d s old"
                .formatted(seen.id(), seen.horizonMillis(), repliesKept.toSeconds()),
            Promise.ONCE);
        return;
      }
    }
  }

  /**
   * The most by which the cluster's time can be ahead of the client's. A request ran after it was
   * sent, which bounds that from above. It ran before it was answered, which shows a later jump.
   */
  private static long clockOffsetMillis(List<Observation> firsts) {
    return Math.max(
        firsts.stream()
            .mapToLong(seen -> seen.timeMillis() - millisOf(seen.sentNanos()))
            .min()
            .orElse(0),
        firsts.stream()
            .mapToLong(seen -> seen.timeMillis() - millisOf(seen.answeredNanos()))
            .max()
            .orElse(0));
  }

  private static long millisOf(long nanos) {
    return Duration.ofNanos(nanos).toMillis();
  }

  private void checkPositionsAndTimes(List<JsonNode> replies) {
    for (int i = 1; i < replies.size(); i++) {
      JsonNode before = replies.get(i - 1);
      JsonNode after = replies.get(i);
      if (positionOf(before) == positionOf(after)) {
        broken(
            idOf(before) + " and " + idOf(after) + " share position " + positionOf(after),
            Promise.SERIAL);
      } else if (timeOf(before) > timeOf(after)) {
        broken("time went back from " + idOf(before) + " to " + idOf(after), Promise.SERIAL);
      }
    }
  }

  private void checkRealTimeOrder(List<Observation> serial) {
    Observation sentLast = null;
    for (Observation seen : serial) {
      if (sentLast != null && sentLast.sentNanos() > seen.answeredNanos()) {
        broken(
            sentLast.id() + " was sent after " + seen.id() + " was answered, yet comes before it",
            Promise.VISIBLE);
      }
      if (sentLast == null || seen.sentNanos() > sentLast.sentNanos()) {
        sentLast = seen;
      }
    }
  }

  /**
   * A change that was lost, repeated, unseen or half-applied shows in some later reply. The run
   * stops at the first difference, since the two states have parted and later ones tell nothing.
   */
  private void replay(List<Observation> serial, History history) {
    PendingRules pending = new PendingRules(oracle, history, violations::add);
    Queue<JsonNode> lines =
        new ArrayDeque<>(history.wakesAndAnswers().stream().sorted(BY_POSITION).toList());
    for (Observation seen : serial) {
      if (!replayUpTo(seen.position(), lines, pending) || !replayCall(seen)) {
        return;
      } else if (seen.isRead()) {
        pending.read(seen.timeMillis());
      } else {
        pending.ran(seen.position(), seen.timeMillis());
      }
    }
    if (replayUpTo(Long.MAX_VALUE, lines, pending)) {
      pending.finish();
    }
  }

  private boolean replayUpTo(long position, Queue<JsonNode> lines, PendingRules pending) {
    while (!lines.isEmpty() && positionOf(lines.element()) <= position) {
      JsonNode line = lines.remove();
      pending.arrived(line, HttpEncoding.isCommitted(line));
      if (!replayWakeOrAnswer(line)) {
        return false;
      }
      pending.ran(positionOf(line), timeOf(line));
    }
    return true;
  }

  private boolean replayCall(Observation seen) {
    Reply given =
        outcomeOf(
            seen.reply(),
            seen.isRead() ? seen.reply().has("result") : HttpEncoding.isCommitted(seen.reply()));
    var request = seen.request();
    Call call = new Call(request.type(), request.key(), request.method(), request.args());
    Facts facts = factsAt(seen.position(), seen.timeMillis());
    return isTrusted(given) || agree(run(seen.id(), facts, call), given, seen.id(), facts, call);
  }

  /**
   * A history has an operator's cancel as a call of {@code $cancel}, with whether it used force.
   */
  private Reply run(String id, Facts facts, Call call) {
    return call.method().equals(HiddenMembers.RUN_CANCEL)
        ? oracle.cancel(
            call.className() + "/" + call.key(),
            Json.parse(call.argumentsJson()).path(0).asBoolean(),
            facts)
        : oracle.run(id, facts, call);
  }

  private boolean replayWakeOrAnswer(JsonNode line) {
    Reply given = outcomeOf(line, HttpEncoding.isCommitted(line));
    if (isTrusted(given)) {
      return true;
    }
    String entity = line.path("entity").asText();
    Facts facts = factsAt(positionOf(line), timeOf(line));
    boolean isWake = !line.has("effect");
    boolean isWakeOfARun = isWake && oracle.isRun(entity);
    if (isWakeOfARun
        && !given.committed()
        && ++abortedStretches > MOST_VERIFIED_ABORTED_STRETCHES) {
      return true;
    }
    Reply expected =
        isWake
            ? oracle.wake(entity, facts)
            : oracle.answer(
                entity, line.get("effect").asText(), line.path("answer").toString(), facts);
    if (expected.equals(Reply.GAP) && isWakeOfARun && given.committed()) {
      return true; // A run may be woken at any time.
    } else if (expected.equals(Reply.GAP)) {
      broken(
          (isWake ? "no timer was due for " : "no effect was pending for ") + line,
          isWake ? Promise.TIMERS : Promise.EFFECTS);
      return false;
    }
    return agree(expected, given, line.path("kind").asText(), facts, entity);
  }

  private boolean isTrusted(Reply given) {
    return trustsLimits && !given.committed() && BATONS_OWN_ABORTS.contains(given.errorType());
  }

  private boolean agree(Reply expected, Reply given, String name, Facts facts, Object target) {
    if (expected.agreesInValueWith(given)) {
      return true;
    }
    broken(
        "%s at position %d, %s: the plain classes give %s, but the cluster gave %s"
            .formatted(name, facts.position(), target, expected, given),
        Promise.values());
    return false;
  }

  private static Reply outcomeOf(JsonNode reply, boolean committed) {
    JsonNode outcome = reply.path(committed ? "result" : "error");
    if (!committed && outcome.deepCopy() instanceof ObjectNode error) {
      outcome = error.without("trace"); // Only `baton dev` adds one.
    }
    return new Reply(committed, outcome.toString());
  }

  private static Facts factsAt(long position, long timeMillis) {
    return new Facts(position, timeMillis, 0, 0, Limits.DEFAULT);
  }

  private static String idOf(JsonNode reply) {
    return reply.path("id").asText();
  }

  private static long positionOf(JsonNode reply) {
    return reply.path("position").longValue();
  }

  private static long timeOf(JsonNode reply) {
    return reply.path("time").longValue();
  }

  private void broken(String evidence, Promise... promises) {
    violations.add(new Violation(Set.of(promises), evidence));
  }
}
