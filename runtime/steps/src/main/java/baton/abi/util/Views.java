package baton.abi.util;

import baton.Abort;
import baton.abi.Replaces;
import baton.abi.journal.Tracked;
import baton.abi.util.ReadOnlyCollection.Style;
import baton.abi.values.Context;
import java.io.Serializable;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractQueue;
import java.util.AbstractSet;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.RandomAccess;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Answers {@code ==}, {@code getClass} and {@code instanceof} for views of collections, such as
 * {@code keySet()}. The JDK caches some of its views, and has a class for each kind. Here a view is
 * made afresh each time, and one class serves many kinds. So each question gets the JDK's answer if
 * the view holds enough to work that out, and aborts the request if not.
 */
public final class Views {
  /** The types that a view's class may have where the JDK's does not, or the other way round. */
  public static final Set<Class<?>> DOUBTFUL_TYPES =
      Set.of(
          TreeMap.class,
          TreeSet.class,
          HashSet.class,
          LinkedHashSet.class,
          NavigableMap.class,
          NavigableSet.class,
          SequencedCollection.class,
          SequencedSet.class,
          SequencedMap.class,
          RandomAccess.class,
          Cloneable.class,
          Serializable.class,
          AbstractList.class,
          AbstractQueue.class,
          AbstractMap.class);

  /** The stand-ins whose instances have a class of the same name in the JDK. */
  private static final Pattern NAMED =
      Pattern.compile(
          "(Array|Linked)List|Vector|Stack|ArrayDeque|PriorityQueue|(Hash|LinkedHash|Tree)(Map|Set)|EnumMap|BitSet|StringBuilder");

  private static final Set<Class<?>> VIEW_CLASSES =
      Set.of(
          Keys.class,
          MapValues.class,
          Entries.class,
          ReversedMap.class,
          ReadOnlyCollection.class,
          ReadOnlySet.class,
          ReadOnlyMap.class,
          ListView.class,
          ArrayView.class,
          SetFromMap.class,
          LastInFirstOut.class);

  private enum Answer {
    YES,
    NO,
    UNKNOWN;

    static Answer of(boolean isSo) {
      return isSo ? YES : NO;
    }

    static Answer noUnless(boolean mayBeSo) {
      return mayBeSo ? UNKNOWN : NO;
    }
  }

  private Views() {}

  /**
   * Whether two views of one class, neither a copy of the other, would be the same cached object in
   * the JDK.
   */
  public static boolean areOne(Object first, Object second) {
    if (first instanceof LinkedHashSet<?> set) {
      // Reversing twice gives another set over the same map.
      return Identity.same(set.map, ((LinkedHashSet<?>) second).map);
    } else if (!(first instanceof MapView
            || first instanceof ReadOnlyCollection
            || first instanceof TreeMap)
        || !mayBeKept(first)
        || !mayBeKept(second)
        || !Identity.same(beneath(first), beneath(second))) {
      return false;
    } else if (isOfAPlainMap(first) && isOfAPlainMap(second)) {
      return true;
    }
    throw unsupported(
        "== or equals between two views of one map, which the JDK may or may not have made twice."
            + " Compare the maps");
  }

  private static boolean isOfAPlainMap(Object value) {
    return value instanceof MapView<?, ?, ?> view
        && !(view instanceof SetFromMap)
        && !(view.map instanceof ReversedMap)
        && !sharesItsClass(view.map);
  }

  private static boolean mayBeKept(Object value) {
    return switch (value) {
      case MapView<?, ?, ?> view -> !view.ownsMap() && !(view instanceof SetFromMap);
      case ReadOnlyCollection<?> view ->
          !(view.backing instanceof Tracked) || mayBeKept(view.backing);
      case TreeMap<?, ?> map -> map.root != map;
      default -> false;
    };
  }

  private static Object beneath(Object value) {
    return switch (value) {
      case MapView<?, ?, ?> view -> beneath(view.map);
      case ReadOnlyCollection<?> view -> beneath(view.backing);
      case ReversedMap<?, ?> map -> beneath(ReversedMap.of(map));
      case TreeMap<?, ?> map -> map.root;
      default -> value;
    };
  }

  /**
   * Whether this is a stand-in that has no class of the same name in the JDK, so that its name
   * cannot be shown.
   */
  public static boolean isNameless(Class<?> type) {
    return !type.isArray()
        && type.getPackageName().equals(Views.class.getPackageName())
        && !NAMED.matcher(type.getSimpleName()).matches();
  }

  /** Takes the place of {@code instanceof} too. */
  @Replaces(Class.class)
  public static boolean isInstance(Class<?> type, Object value) {
    if (!isView(value)) {
      return type.isInstance(value)
          && !(type == AbstractQueue.class && value instanceof ArrayDeque);
    }
    return requireKnown(answerFor(value, type), type);
  }

  @Replaces(Class.class)
  public static Object cast(Class<?> type, Object value) {
    beforeCast(value, type);
    return type.cast(value);
  }

  /**
   * Called before a cast. It lets a cast through if it might succeed in the JDK, since generic code
   * is full of casts that always do.
   */
  public static void beforeCast(Object value, Class<?> type) {
    if (type.isInstance(value) && !mayBe(value, type)) {
      throw new ClassCastException("a view cannot be cast to " + type.getSimpleName());
    }
  }

  /** Precedes a switch that has such a case, and goes by the value's own class. */
  public static void beforeSwitch(Object value, Class<?> type) {
    if (isInstance(type, value) != type.isInstance(value)) {
      requireKnown(Answer.UNKNOWN, type);
    }
  }

  /**
   * Replaces {@code getClass}. It aborts for a view that has the same class as its collection,
   * since nothing could tell the two {@code Class} objects apart afterwards.
   */
  @Replaces(value = Object.class, name = "getClass")
  public static Class<?> classOf(Object value) {
    if (sharesItsClass(value)) {
      throw unsupported("getClass of a view of a sorted or linked collection. Use instanceof");
    }
    // A stored entry reads back as a plain one.
    return value instanceof HashTable.Link ? Node.class : value.getClass();
  }

  /**
   * Answers {@code instanceof} for one of the JDK's abstract collection classes, which the compiler
   * has otherwise replaced by their interfaces.
   */
  static boolean extendsSkeleton(Object value, Class<?> skeleton, boolean ifNoView) {
    return isView(value) ? requireKnown(answerFor(value, skeleton), skeleton) : ifNoView;
  }

  private static boolean isView(Object value) {
    return sharesItsClass(value)
        || (value instanceof Tracked && VIEW_CLASSES.contains(value.getClass()));
  }

  /** Whether it is a view, and yet of its collection's class. */
  private static boolean sharesItsClass(Object value) {
    if (value instanceof LinkedHashSet<?> set) {
      return set.map instanceof ReversedMap;
    } else if (value instanceof TreeSet<?> set) {
      return !set.ownsMap() || ((SortedRange<?, ?>) set.map).readOnly;
    }
    return value instanceof TreeMap<?, ?> map && map.root != map;
  }

  private static Answer answerFor(Object view, Class<?> type) {
    if (type == Cloneable.class
        || (!type.isInterface() && Cloneable.class.isAssignableFrom(type))) {
      return Answer.NO;
    } else if (type == Serializable.class) {
      return view instanceof ArrayView ? Answer.YES : Answer.UNKNOWN;
    } else if (type == AbstractSet.class) {
      return view instanceof Set ? hasSkeleton(view) : Answer.NO;
    } else if (!type.isInstance(view)) {
      return Answer.NO;
    } else if (type == RandomAccess.class) {
      return view instanceof ListView<?> list
          ? Answer.of(!list.isRangeOfReversed() && isInstance(type, list.backing))
          : Answer.YES;
    } else if (type == NavigableMap.class || type == NavigableSet.class) {
      // Collections.unmodifiableSortedSet hides that a set is navigable.
      Object map = view instanceof TreeSet<?> set ? set.map : view;
      return ((TreeMap<?, ?>) map).readOnly ? Answer.UNKNOWN : Answer.YES;
    } else if (type == AbstractQueue.class) {
      return Answer.YES;
    } else if (type == AbstractCollection.class
        || type == AbstractList.class
        || type == AbstractMap.class) {
      return hasSkeleton(view);
    }
    return DOUBTFUL_TYPES.contains(type) ? isSequenced(view) : Answer.YES;
  }

  private static Answer hasSkeleton(Object view) {
    return isOfAPlainMap(view) || view instanceof ArrayView ? Answer.YES : Answer.UNKNOWN;
  }

  private static Answer isSequenced(Object view) {
    return switch (view) {
      case Keys<?> _, MapValues<?, ?> _, Entries<?, ?> _ ->
          Answer.of(((MapView<?, ?, ?>) view).map instanceof OrderedMap);
      case ReadOnlyCollection<?> wrapper ->
          Answer.noUnless(
              wrapper.style != Style.IMMUTABLE
                  && mayBe(wrapper.backing, SequencedCollection.class));
      case ReadOnlyMap<?, ?> wrapper -> Answer.noUnless(mayBe(wrapper.backing, SequencedMap.class));
      default -> Answer.YES;
    };
  }

  private static boolean mayBe(Object value, Class<?> type) {
    return isView(value) ? answerFor(value, type) != Answer.NO : type.isInstance(value);
  }

  private static boolean requireKnown(Answer answer, Class<?> type) {
    if (answer == Answer.UNKNOWN) {
      throw unsupported(
          "a test of whether a view or an immutable collection is a "
              + type.getSimpleName()
              + ", which depends on the JDK's hidden classes. Test for List, Set or Map");
    }
    return answer == Answer.YES;
  }

  private static Abort unsupported(String what) {
    return Context.current().meter.unsupported(what);
  }
}
