package baton.engine.run;

import baton.abi.EntityType;
import java.util.function.BiFunction;

/**
 * Predicts a transaction's keys without using the network. When the transaction needs an object
 * that is on another worker, it is given a placeholder: a copy of another object of that class that
 * this worker has seen lately. So it finds all its remaining keys at once, instead of one after
 * another. Most keys do not depend on the values in those objects. Such a run is always undone, so
 * a wrong guess costs only a deferral.
 */
public final class RunAhead<S extends ValueSlot> {
  /** One of the keys that a run found. */
  public interface Finding {
    void accept(EntityType type, String key, boolean writes);
  }

  /** Several, so that one unusual sample does not mislead every run. */
  private static final int SAMPLES_FOR_EACH_CLASS = 8;

  private static final int MAX_SAMPLE_BYTES = 8 << 10;

  /** A small stored form may be a huge object, which shows only once it has been decoded. */
  private static final int MAX_STAND_IN_HEAP_BYTES = 256 << 10;

  /**
   * A placeholder's references are not those of the real object, so they all get a key that begins
   * with this character, which Unicode never assigns. Nobody is asked for such an object.
   */
  private static final char UNKNOWN = '\uFFFF';

  public static final String UNKNOWN_KEY = "" + UNKNOWN;

  /** For the references of an unknown object. Following those could go on for ever. */
  private static final String LAST_KEY = UNKNOWN_KEY + UNKNOWN;

  /**
   * A loop that searches for a key, free or taken, may never end among placeholders. So a run may
   * guess at this many objects, and at one more for each call that it makes meanwhile.
   */
  private static final int FIRST_GUESSES = 256;

  private static final int MAX_GUESSES = 4_096;

  /** On top of those, so that a long loop still finds its keys in a few tries. */
  private static final int GUESSES_FOR_EACH_REAL_OBJECT = 4;

  private final BiFunction<EntityType, String, S> newSlot;
  private final byte[][][] samples;
  private final int[] sampleCounts;
  private final SlotTable<S> placeholders = new SlotTable<>();
  private int turn;
  private int guessCount;
  private long callsAtFirstGuess;

  public RunAhead(int typeCount, BiFunction<EntityType, String, S> newSlot) {
    this.newSlot = newSlot;
    samples = new byte[typeCount][SAMPLES_FOR_EACH_CLASS][];
    sampleCounts = new int[typeCount];
  }

  public void offerSample(EntityType type, byte[] stored) {
    if (stored != ValueSlot.ABSENT && stored.length <= MAX_SAMPLE_BYTES) {
      int count = sampleCounts[type.number()];
      samples[type.number()][count % SAMPLES_FOR_EACH_CLASS] = stored;
      sampleCounts[type.number()] =
          count == 2 * SAMPLES_FOR_EACH_CLASS - 1 ? SAMPLES_FOR_EACH_CLASS : count + 1;
    }
  }

  /** Returns the samples in turn, or null if there is none. */
  public byte[] nextSample(EntityType type) {
    int count = Math.min(sampleCounts[type.number()], SAMPLES_FOR_EACH_CLASS);
    return count == 0 ? null : samples[type.number()][Math.floorMod(turn++, count)];
  }

  /** Whether the key came out of a placeholder, and so names nothing. */
  public static boolean isUnknown(String key) {
    return !key.isEmpty() && key.charAt(0) == UNKNOWN;
  }

  /** Whether any part of the key did. */
  public static boolean isDerivedFromUnknown(String key) {
    return key.indexOf(UNKNOWN) >= 0;
  }

  /**
   * With no sample, or after too many guesses, the object seems not to exist, which usually ends
   * the run. {@code realCount} is the number of real objects that the run has used so far.
   */
  public S placeholder(
      EntityType type, String key, boolean creates, int realCount, StepExecutor executor) {
    if (!creates && placeholders.find(type, key) == null && !mayGuess(realCount, executor)) {
      return absent(type, key);
    }
    S slot = placeholders.findOrAdd(type, key, newSlot);
    if (!slot.hasValue()) {

      if (creates || sampleCounts[type.number()] == 0 || key.startsWith(LAST_KEY)) {
        slot.holdPlaceholder(null);
      } else {
        byte[] sample = nextSample(type);
        slot.holdPlaceholder(
            executor.decodePlaceholder(type, key, sample, isUnknown(key) ? LAST_KEY : UNKNOWN_KEY));
        if (slot.entity != null && executor.lastHeapBytes() > MAX_STAND_IN_HEAP_BYTES) {
          sampleCounts[type.number()] = 0;
        }
      }
    }
    return slot;
  }

  private boolean mayGuess(int realCount, StepExecutor executor) {
    if (guessCount++ == 0) {
      callsAtFirstGuess = executor.callCount();
    }
    long earned = FIRST_GUESSES + executor.callCount() - callsAtFirstGuess;
    return guessCount <= Math.min(earned, MAX_GUESSES) + GUESSES_FOR_EACH_REAL_OBJECT * realCount;
  }

  private S absent(EntityType type, String key) {
    S slot = newSlot.apply(type, key);
    slot.holdPlaceholder(null);
    return slot;
  }

  /** Ends a run, and names the objects that it lacked, in the order that it came to them. */
  public void finish(Finding finding) {
    for (int i = 0; i < placeholders.size(); i++) {
      S slot = placeholders.get(i);
      // The first is never the result of a guess, whatever its key looks like.
      if (i == 0 || !isUnknown(slot.key)) {
        finding.accept(slot.type, slot.key, slot.isChanged());
      }
    }
    placeholders.clear();
    guessCount = 0;
  }
}
