package baton.abi.codec;

import baton.abi.journal.Tracked;
import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.security.MessageDigest;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Lists the objects beneath static fields, each once and always in the same order. It also notes
 * any that is neither tracked nor known to be immutable, since freezing that would do nothing.
 */
public final class StaticContents implements ObjectVisitor {
  /** The JDK's classes that keep nothing for an application's subclass. */
  private static final Pattern STATELESS =
      Pattern.compile(
          "java\\.lang\\.(Object|Record|Number|Enum)"
              + "|java\\.util\\.Abstract(Collection|List|SequentialList|Set|Queue|Map)");

  private final ValueWriter writer;
  private final Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> withoutCodec = new ArrayDeque<>();
  private List<Object> found;
  private Class<?> mutable;

  StaticContents(CodecTable codecs) {
    writer = new ValueWriter(codecs);
  }

  /** The class of something beneath the value that a request could change unseen, or null. */
  public static Class<?> mutableIn(Object value, CodecTable codecs) {
    StaticContents contents = new StaticContents(codecs);
    contents.beneath(value);
    return contents.mutable;
  }

  /** The value and all that it holds, apart from what an earlier call has listed. */
  List<Object> beneath(Object root) {
    found = new ArrayList<>();
    write(root);
    while (!withoutCodec.isEmpty()) {
      partsOf(withoutCodec.remove()).forEach(this::write);
    }
    return found;
  }

  private void write(Object value) {
    writer.begin(new ByteWriter(), this, Long.MAX_VALUE).enteringConstants().writeValue(value);
  }

  @Override
  public boolean meet(Object value, Object holder) {
    return met.add(value) && found.add(value);
  }

  /** Another version may give a record an identity, and that must not move any place. */
  @Override
  public void meetWithoutIdentity(Object value) {
    if (value instanceof ValueRecord) {
      meet(value, null);
    }
  }

  @Override
  public boolean tolerate(Object value) {
    if (!BuiltInCodecs.constants().containsKey(value) && meet(value, null)) {
      withoutCodec.add(value);
    }
    return true;
  }

  private List<Object> partsOf(Object value) {
    List<Object> captured = FunctionCaptures.of(value);
    List<Object> parts = new ArrayList<>(captured == null ? List.of() : captured);
    Class<?> type = value.getClass();
    for (; value instanceof Tracked && !type.getModule().isNamed(); type = type.getSuperclass()) {
      Arrays.stream(type.getDeclaredFields())
          .filter(field -> !Modifier.isStatic(field.getModifiers()))
          .sorted(Comparator.comparing(Field::getName))
          .forEach(field -> parts.add(StoredClasses.read(field, value)));
    }
    if (value instanceof SimpleImmutableEntry<?, ?> entry) {
      parts.addAll(Arrays.asList(entry.getKey(), entry.getValue()));
    }
    boolean isSafe =
        captured != null
            || value instanceof Throwable
            || isUnusedDigest(value)
            || STATELESS.matcher(type.getName()).matches()
            || Immutables.includes(type.getName());
    mutable = isSafe || mutable != null ? mutable : type;
    return parts;
  }

  /** It can only be cloned, since compiled code checks a digest's mark before it feeds it. */
  private static boolean isUnusedDigest(Object value) {
    if (!(value instanceof MessageDigest digest) || value instanceof Tracked) {
      return false;
    }
    try {
      MessageDigest copy = (MessageDigest) digest.clone();
      return MessageDigest.isEqual(copy.digest(), copy.digest()); // The first call resets it.
    } catch (CloneNotSupportedException e) {
      return false;
    }
  }
}
