package baton.engine.scheduler.origin;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.scheduler.wire.KeyTypes;
import baton.steps.calls.CallBytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A heuristic: learns how one workflow's keys are made of its ID and its arguments. A request that
 * meets a busy object then needs no trial. It predicts only while that names all the luggage and
 * the anchor of nearly every scouted request. A wrong prediction costs one strike on the host. Its
 * gain is in journal page 195.
 */
final class KeyPredictor {
  /**
   * A pattern, in how many samples it was found, how any of them used its object, and whether all
   * their travellers reached that.
   */
  record Prediction(
      KeyPattern pattern, int count, boolean writes, boolean mayBeBusy, boolean isOnTheJourney) {
    Prediction plus(Prediction other) {
      return new Prediction(
          pattern,
          count + other.count,
          writes || other.writes,
          mayBeBusy || other.mayBeBusy,
          isOnTheJourney && other.isOnTheJourney);
    }
  }

  private record Name(EntityType type, String key) {}

  /** The texts of a scouted request, and the objects that a prediction would have had to name. */
  private record Sample(List<String> texts, List<Name> needed) {}

  // A request beyond any of these is always scouted.
  private static final int MAX_CALL_BYTES = 1 << 10;
  private static final int MAX_TEXTS = 24;
  private static final int MAX_KEYS = 16;

  /** While it predicts nothing, it learns from one request in this many. */
  private static final int LEARNING_PERIOD = 4;

  /** It predicts if at most one sample in this many has an object that it would not have named. */
  private static final int SAMPLES_FOR_A_MISS = 8;

  /** Samples are rare while it predicts, so it stops after so many without waiting for the rest. */
  private static final int MAX_MISSES_IN_A_ROW = 3;

  /** Samples come half as often after each so many in a row that it would have predicted. */
  private static final int HITS_FOR_A_HALVING = 8;

  private static final int MAX_HALVINGS = 5;

  private final int samplePeriod;
  private final List<Sample> samples = new ArrayList<>();
  private final Map<KeyPattern, Prediction> found = new LinkedHashMap<>();
  private List<Prediction> predictions = List.of();
  private int sampleCount;
  private int turn;
  private int missesInARow;
  private int hitsInARow;

  /** At first it scouts one request in that many, and decides anew after as many samples. */
  KeyPredictor(int samplePeriod) {
    this.samplePeriod = samplePeriod;
  }

  static boolean isSmall(Submission.Call call) {
    return call.call().length <= MAX_CALL_BYTES;
  }

  static List<String> textsOf(Submission.Call call) {
    List<String> texts = CallBytes.textsIn(call.call(), MAX_TEXTS);
    texts.addFirst(call.isRead() ? "" : call.requestId());
    return texts;
  }

  /** Whether the next request must be scouted, and then given to {@link #learn}. */
  boolean samplesNext() {
    int period =
        predictions.isEmpty()
            ? Math.min(LEARNING_PERIOD, samplePeriod)
            : samplePeriod << hitsInARow / HITS_FOR_A_HALVING;
    return ++turn % period == 0;
  }

  /** It is empty while keys cannot be predicted. */
  List<Prediction> predictions() {
    return predictions;
  }

  List<Lessons.Key> lessons() {
    return predictions.stream()
        .map(
            each ->
                new Lessons.Key(
                    each.pattern.type().name(),
                    each.pattern.pieces(),
                    each.writes,
                    each.mayBeBusy,
                    each.isOnTheJourney))
        .toList();
  }

  /** It predicts those keys until its samples disagree, unless one's class has gone. */
  void inherit(List<Lessons.Key> keys, KeyTypes types) {
    List<Prediction> inherited = new ArrayList<>();
    for (Lessons.Key key : keys) {
      if (!(types.named(key.typeName()).orElse(null) instanceof EntityType type)) {
        return;
      }
      KeyPattern pattern = new KeyPattern(type, key.pieces());
      inherited.add(
          new Prediction(pattern, 0, key.writes(), key.mayBeBusy(), key.isOnTheJourney()));
    }
    predictions = inherited;
  }

  /** The anchor is one of the keys, or null. */
  void learn(Submission.Call call, List<ScoutedKey> keys, ScoutedKey anchor) {
    if (isSmall(call) && keys.size() <= MAX_KEYS) {
      Sample sample = new Sample(textsOf(call), new ArrayList<>());
      for (ScoutedKey key : keys) {
        KeyPattern pattern = KeyPattern.of(key.type, key.key, sample.texts);
        found.merge(
            pattern,
            new Prediction(pattern, 1, key.writes, !key.isLuggage(), key.isOnTheJourney),
            Prediction::plus);
        if (key.isLuggage() || key == anchor) {
          sample.needed.add(new Name(key.type, key.key));
        }
      }
      samples.add(sample);
      missesInARow = predictions.isEmpty() || isPredicted(sample) ? 0 : missesInARow + 1;
      hitsInARow =
          predictions.isEmpty() || missesInARow > 0
              ? 0
              : Math.min(hitsInARow + 1, MAX_HALVINGS * HITS_FOR_A_HALVING);
    }
    if (++sampleCount == samplePeriod) {
      decide();
    } else if (missesInARow == MAX_MISSES_IN_A_ROW) {
      predictions = List.of();
    }
  }

  private void decide() {
    predictions = found.values().stream().filter(each -> 2 * each.count > sampleCount).toList();
    long missCount = sampleCount - samples.stream().filter(this::isPredicted).count();
    if (missCount > sampleCount / SAMPLES_FOR_A_MISS) {
      predictions = List.of();
    }
    samples.clear();
    found.clear();
    sampleCount = 0;
  }

  private boolean isPredicted(Sample sample) {
    return predictions.stream()
        .map(each -> new Name(each.pattern.type(), each.pattern.keyFor(sample.texts)))
        .toList()
        .containsAll(sample.needed);
  }
}
