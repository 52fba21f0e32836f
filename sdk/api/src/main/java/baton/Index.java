package baton;

import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A durable sorted map of any size, which changes with the transaction. This object is only its
 * name, so it may be a static. Every index exists, and begins empty.
 *
 * <p>A <b>key</b> or a group is one part, or a {@code List} of up to eight. A part is an {@code
 * Integer} or {@code Long}, a {@code LocalDate}, an {@code Instant}, a {@code String} of up to
 * 1,024 characters, or an entity, which is compared as {@code Class/key}. Different kinds sort in
 * that order, and a prefix comes first. Any other key throws {@link IllegalArgumentException}.
 *
 * <p>A <b>value</b> is an immutable scalar, an entity that is not {@link Deletable}, or a record of
 * those. Anything else aborts with {@link Unsupported}, and over 4 KB with {@link LimitExceeded}.
 */
public final class Index<V> {
  // The compiler copies this class into each application, where stored state may have its fields.
  private static final int MAX_LIMIT = 1_000;

  private final String name;

  /** The encoded name and groups. */
  private final String path;

  private Index(String name, String path) {
    this.name = name;
    this.path = path;
  }

  /** Stored entries belong to the name, which has up to 1,024 characters. */
  public static <V> Index<V> named(String name) {
    return new Index<>(name, encode(Objects.requireNonNull(name, "name")));
  }

  /** The separate index of one group, such as a buyer or a city. Groups share nothing. */
  public Index<V> of(Object group) {
    return new Index<>(name, path + IndexKeys.GROUP + encode(group));
  }

  @SuppressWarnings("unchecked")
  public Optional<V> find(Object key) {
    return Optional.ofNullable((V) IndexStore.get(path, encode(key)));
  }

  /** Throws {@link AlreadyExists}, with {@code name/key}, if the key is taken. */
  public void add(Object key, V value) {
    add(name, path, encode(key), key instanceof List, value);
  }

  /** It needs only plain values after the call, so its compiled frame travels with that call. */
  private static void add(String name, String path, String key, boolean isList, Object value) {
    if (!IndexStore.put(path, key, value, false)) {
      String parts = IndexKeys.textOf(key);
      throw new AlreadyExists(name + "/" + (isList ? "[" + parts + "]" : parts));
    }
  }

  /** Replaces any value that the key has. */
  public void put(Object key, V value) {
    IndexStore.put(path, encode(key), value, true);
  }

  /** Returns whether the key was there. */
  public boolean remove(Object key) {
    String encoded = encode(key);
    return !IndexStore.take(path, encoded, encoded + IndexKeys.NEXT, false, 1).isEmpty();
  }

  public Range<V> all() {
    return between(null, null);
  }

  /** The keys from one up to, but not including, another. Null leaves that end open. */
  public Range<V> between(Object from, Object before) {
    return new Range<>(
        path,
        from == null ? "" : encode(from),
        before == null ? IndexKeys.END : encode(before),
        false);
  }

  /** Two objects are equal if they name the same group of the same index. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Index<?> that && path.equals(that.path);
  }

  @Override
  public int hashCode() {
    return path.hashCode();
  }

  @Override
  public String toString() {
    return IndexKeys.textOf(path);
  }

  private static String encode(Object key) {
    if (!(key instanceof List<?> parts)) {
      return IndexKeys.encode(key);
    } else if (parts.isEmpty() || parts.size() > IndexKeys.MAX_PARTS) {
      throw new IllegalArgumentException(
          "a key has from 1 to " + IndexKeys.MAX_PARTS + " parts, not " + parts.size());
    }
    String encoded = "";
    for (int i = 0; i < parts.size(); i++) {
      encoded = encoded.concat(IndexKeys.encode(parts.get(i)));
    }
    return encoded;
  }

  /**
   * Some consecutive keys, in one direction. A limit outside 1 to 1,000 throws {@link
   * IllegalArgumentException}.
   */
  public static final class Range<V> {
    private final String path;
    private final String from;
    private final String before;
    private final boolean isReversed;

    private Range(String path, String from, String before, boolean isReversed) {
      this.path = path;
      this.from = from;
      this.before = before;
      this.isReversed = isReversed;
    }

    public Range<V> reversed() {
      return new Range<>(path, from, before, !isReversed);
    }

    /**
     * The first values after the cursor. A cursor encodes the last key of its page, so it never
     * expires, and it cannot widen the range.
     *
     * @param cursor null at first, and then a page's {@link Page#next}
     * @throws IllegalArgumentException if that is no cursor
     */
    @SuppressWarnings("unchecked")
    public Page<V> page(String cursor, int limit) {
      requireLimit(limit);
      String low = from;
      String high = before;
      if (cursor != null) {
        String last = IndexKeys.fromCursor(cursor);
        if (isReversed && last.compareTo(high) < 0) {
          high = last;
        } else if (!isReversed && last.compareTo(low) >= 0) {
          low = last + IndexKeys.NEXT;
        }
      }
      return (Page<V>) IndexStore.page(path, low, high, isReversed, limit);
    }

    /** Removes the first values, and returns them. */
    @SuppressWarnings("unchecked")
    public List<V> take(int limit) {
      requireLimit(limit);
      return (List<V>) IndexStore.take(path, from, before, isReversed, limit);
    }

    private static void requireLimit(int limit) {
      if (limit < 1 || limit > MAX_LIMIT) {
        throw new IllegalArgumentException("a limit is from 1 to " + MAX_LIMIT + ", not " + limit);
      }
    }
  }
}
