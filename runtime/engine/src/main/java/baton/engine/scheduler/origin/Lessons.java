package baton.engine.scheduler.origin;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What an origin's heuristics have learnt, for its successor in the next generation. That one
 * starts under the full load and a backlog, and would spend several round trips on learning it
 * again. The gain is in journal page 494.
 *
 * <p>The {@link AdmissionWindow} is not among them. Hosts begin with no objects, and the small
 * first window lets them fetch those before the backlog arrives.
 *
 * <p>Classes go by their names, so lessons outlast a deploy. One that no longer holds costs some
 * strikes, as any wrong guess does.
 */
public final class Lessons {
  /** A {@link KeyPredictor.Prediction}. */
  record Key(
      String typeName,
      List<KeyPattern.Piece> pieces,
      boolean writes,
      boolean mayBeBusy,
      boolean isOnTheJourney) {}

  record BusyObject(String typeName, String key, boolean isShared) {}

  final List<BusyObject> busyObjects;

  /** By workflow. */
  final Map<String, List<Key>> predictedKeys;

  /** Those whose requests go without a position. */
  final Set<String> hostedWorkflows;

  Lessons(
      List<BusyObject> busyObjects,
      Map<String, List<Key>> predictedKeys,
      Set<String> hostedWorkflows) {
    this.busyObjects = busyObjects;
    this.predictedKeys = predictedKeys;
    this.hostedWorkflows = hostedWorkflows;
  }
}
