package baton.benchmarks.faults;

import baton.benchmarks.drive.Wire;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.testkit.Call;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges the history of a cluster that began empty and had no other clients. */
public final class Checker {
  /**
   * From outside, one symptom may have several causes. At least one of these promises is broken.
   */
  public record Violation(Set<Promise> promises, String evidence) {}

  private static final Set<String> BATONS_OWN_ABORTS =
      Set.of("baton.LimitExceeded", "baton.Unsupported");

  private final Testkit oracle;
  private final boolean trustsLimits;
  private final List<Violation> violations = new ArrayList<>();

  /**
   * @param oracle the uncompiled application, still empty
   * @param trustsLimits whether to accept Baton's own aborts, which uncompiled classes never give
   */
  public Checker(Testkit oracle, boolean trustsLimits) {
    this.oracle = oracle;
    this.trustsLimits = trustsLimits;
  }

  public List<Violation> check(List<Observation> history) {
    List<Observation> serial =
        new ArrayList<>(oneForEachId(history.stream().filter(seen -> !seen.isRead()).toList()));
    serial.sort(Comparator.comparingLong(Observation::position));
    checkPositionsAndTimes(serial);
    history.stream().filter(Observation::isRead).forEach(serial::add);
    // A read follows the request at its position. Among reads as of one position, any order is
    // right.
    serial.sort(
        Comparator.comparingLong(Observation::position)
            .thenComparing(Observation::isRead)
            .thenComparingLong(Observation::sentNanos));
    checkRealTimeOrder(serial);
    replay(serial);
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

  private void checkPositionsAndTimes(List<Observation> serial) {
    for (int i = 1; i < serial.size(); i++) {
      Observation before = serial.get(i - 1);
      Observation after = serial.get(i);
      if (before.position() == after.position()) {
        broken(
            before.id() + " and " + after.id() + " share position " + after.position(),
            Promise.SERIAL);
      } else if (before.timeMillis() > after.timeMillis()) {
        broken("time went back from " + before.id() + " to " + after.id(), Promise.SERIAL);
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

  /** An effect that was lost, repeated, unseen or half-applied shows in some later reply. */
  private void replay(List<Observation> serial) {
    for (Observation seen : serial) {
      boolean committed =
          seen.isRead() ? seen.reply().has("result") : Wire.isCommitted(seen.reply());
      var outcome = seen.reply().get(committed ? "result" : "error");
      if (!committed && outcome.deepCopy() instanceof ObjectNode error) {
        outcome = error.without("trace"); // Only `baton dev` adds one.
      }
      Reply given = new Reply(committed, outcome.toString());
      if (trustsLimits && !committed && BATONS_OWN_ABORTS.contains(given.errorType())) {
        continue;
      }
      var request = seen.request();
      Call call = new Call(request.type(), request.key(), request.method(), request.args());
      Facts facts = new Facts(seen.position(), seen.timeMillis(), 0, 0, Limits.DEFAULT);
      Reply expected = oracle.run(seen.id(), facts, call);
      if (!expected.agreesWith(given)) {
        String evidence =
            "%s at position %d, %s: the plain classes give %s, but the cluster gave %s";
        // The two states have parted, so later differences would tell nothing more.
        broken(
            evidence.formatted(seen.id(), seen.position(), call, expected, given),
            Promise.values());
        return;
      }
    }
  }

  private void broken(String evidence, Promise... promises) {
    violations.add(new Violation(Set.of(promises), evidence));
  }
}
