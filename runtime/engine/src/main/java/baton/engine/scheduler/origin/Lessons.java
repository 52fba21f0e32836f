package baton.engine.scheduler.origin;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What an origin's heuristics have learnt, for its successor in the next generation. That one
 * starts under the full load and a backlog, and would spend several round trips on learning it
 * again. Classes go by their names, so lessons outlast a deploy. One that no longer holds costs
 * some strikes, as any wrong guess does.
 *
 * <p>The {@link AdmissionWindow} is not among them, since the small first window lets hosts fetch
 * what they lack before the backlog arrives. Nor are the {@link BusyHints}, since owners answer
 * with better ones at once. Journal page 494 has the figures.
 *
 * @param predictedKeys by workflow
 * @param hostedWorkflows those whose requests go without a position
 */
public record Lessons(Map<String, List<Key>> predictedKeys, Set<String> hostedWorkflows) {
  /** A {@link KeyPredictor.Prediction}. */
  record Key(
      String typeName,
      List<KeyPattern.Piece> pieces,
      boolean writes,
      boolean mayBeBusy,
      boolean isOnTheJourney) {}
}
