package baton.abi.codec;

import java.util.BitSet;

/**
 * Notes which classes and constants one stored form holds outside its dropped fields, as a {@link
 * ValueReader} meets them. The numbers are those of the {@link TypeDictionary}.
 */
public final class KindCensus {
  private final BitSet all = new BitSet();
  private final BitSet live = new BitSet();

  /** By the numbers that back references use. */
  private final BitSet droppedObjects = new BitSet();

  private boolean sharesDroppedObject;
  boolean isInDroppedField;

  /** If a remaining field shares an object with a dropped one, any kind may be inside that. */
  public BitSet liveKinds() {
    return sharesDroppedObject ? all : live;
  }

  void met(int storedTag) {
    if (storedTag >= Tags.FIRST_OWN) {
      all.set(storedTag - Tags.FIRST_OWN);
      if (!isInDroppedField) {
        live.set(storedTag - Tags.FIRST_OWN);
      }
    }
  }

  void numbered(int object) {
    droppedObjects.set(object, isInDroppedField);
  }

  void metAgain(int object) {
    sharesDroppedObject |= !isInDroppedField && droppedObjects.get(object);
  }

  /** Takes in what a value holds that was written apart. */
  void include(KindCensus other) {
    other.liveKinds().stream().forEach(kind -> met(Tags.FIRST_OWN + kind));
  }
}
