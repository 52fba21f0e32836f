package baton.abi.util;

import java.util.AbstractCollection;
import java.util.AbstractSequentialList;
import java.util.AbstractSet;

/** Answers {@code instanceof} for the JDK's abstract classes that the stand-ins do not extend. */
public final class StandIns {
  private StandIns() {}

  /** The compiler puts each of these three in place of an {@code instanceof}. */
  public static boolean isAbstractCollection(Object value) {
    return Views.extendsSkeleton(
        value, AbstractCollection.class, value instanceof AbstractCollection);
  }

  public static boolean isAbstractSet(Object value) {
    return Views.extendsSkeleton(
        value, AbstractSet.class, value instanceof AbstractSet || value instanceof MapSet);
  }

  public static boolean isAbstractSequentialList(Object value) {
    return value instanceof AbstractSequentialList || value instanceof LinkedList;
  }
}
