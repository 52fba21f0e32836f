package baton.client;

import baton.description.ContainerKinds;
import baton.description.Part;
import baton.description.PartKind;
import baton.description.ValueWalker;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Digests what a call's JSON does not show, so that a worker can tell it from another call with the
 * same JSON. The first digest is of the parts' traits: kinds of collection, constants, and objects
 * that come twice. The second, if a map's keys and values are passed apart, is of their places and
 * its entries.
 *
 * <p>Neither depends on the order of a set or a map, on a cache, on a field that is null, or on
 * which constants this JVM can name, since those may differ in a retry. Workers store both, so
 * their form never changes.
 */
final class CallDigests {
  private static final int DIGEST_BYTES = 9;

  /** The digest of no traits. */
  private static final String PLAIN = "0";

  private final ValueWalker walker;
  private final List<String> traits = new ArrayList<>();
  private final Map<Object, List<Place>> placesByIdentity = new HashMap<>();
  private final SplitMaps views = new SplitMaps();
  private boolean hasStructure;

  /** Where a part is. The elements of a set share one place, since they have no order. */
  record Place(Place parent, Object step) {
    static final Object ANY = "*";

    @Override
    public String toString() {
      return (parent == null ? "" : parent.toString()) + counted(step.toString());
    }
  }

  CallDigests(ValueWalker walker) {
    this.walker = walker;
  }

  /** Takes note of a part that is not null. Its identity is null if it has none that counts. */
  void add(Place place, Object value, Part<Object> part, Object identity) {
    PartKind kind = part.kind();
    hasStructure |= !kind.isLeaf();
    if (identity != null && !(value instanceof Record)) { // A copy of a record is equal to it.
      placesByIdentity.computeIfAbsent(identity, unused -> new ArrayList<>(1)).add(place);
      if (kind == PartKind.OBJECT && nameOfConstant(value) != null) {
        addTrait(place, "constant " + nameOfConstant(value));
      }
    }
    if (kind.isSorted()) {
      String order = ContainerKinds.nameOf(part.value());
      addTrait(place, kind + " " + (order != null ? order : nameOfConstant(part.value())));
    } else if ((kind.isCollection() || kind.isMap()) && !isOrdinary(kind)) {
      addTrait(place, kind.name());
    }
    if (kind.isCollection() || kind == PartKind.ARRAY) {
      views.add(place, part.parts(), /* mayBeView= */ identity == null && !(value instanceof List));
    }
  }

  void addTrait(Place place, String trait) {
    hasStructure = true;
    traits.add(place + counted(trait));
  }

  /** The first call says which of these is a set, so that is no trait. */
  private static boolean isOrdinary(PartKind kind) {
    return kind.family() == PartKind.LIST
        || kind.family() == PartKind.LINKED_SET
        || kind.family() == PartKind.LINKED_MAP;
  }

  /**
   * The least of its names within its own top-level class, or null. Whether it has others, and
   * their order, depend on what this JVM has sent and read before.
   */
  private String nameOfConstant(Object value) {
    String names = walker.constants().namesOf(value, walker);
    String ownName = Pattern.quote(value.getClass().getNestHost().getName()) + "[$/].*";
    return Arrays.stream(names == null ? new String[0] : names.split("\\|"))
        .filter(name -> name.matches(ownName))
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  /** The entry's "digests", or null if every argument is a scalar. */
  String text() {
    if (!hasStructure) {
      return null;
    }
    List<String> all = new ArrayList<>(traits);
    for (List<Place> places : placesByIdentity.values()) {
      if (places.size() > 1) {
        all.add("=" + digestOfSet(places.stream().map(Place::toString).toList()));
      }
    }
    List<String> maps = views.pairs().stream().map(this::digestOfPair).distinct().toList();
    return (all.isEmpty() ? PLAIN : digestOfSet(all))
        + (maps.isEmpty() ? "" : "." + digestOfSet(maps));
  }

  private String digestOfPair(SplitMaps.Pair pair) {
    List<String> entries = new ArrayList<>();
    pair.map().forEach((key, value) -> entries.add(digestOfValue(key) + digestOfValue(value)));
    return digest(List.of(pair.keys().toString(), pair.values().toString(), digestOfSet(entries)));
  }

  private String digestOfValue(Object value) {
    Part<Object> part = walker.partOf(value);
    List<String> parts = new ArrayList<>();
    if (part.kind() == PartKind.SCALAR) {
      Object scalar = value instanceof BigDecimal number ? number.stripTrailingZeros() : value;
      return digest(List.of(ValueWalker.textOf(scalar)));
    } else if (part.kind() != PartKind.OBJECT) {
      part.parts().forEach(each -> parts.add(digestOfValue(each)));
      return hasNoOrder(value, part) ? digestOfSet(parts) : digest(parts);
    }
    Iterator<Object> held = part.parts().iterator();
    walker
        .fieldsOf(value.getClass())
        .forEach(
            (name, field) -> {
              Object each = held.next();
              if (each != null
                  && ValueWalker.isInJson(name, field)
                  && !Modifier.isTransient(field.getModifiers())) {
                parts.add(name + digestOfValue(each));
              }
            });
    parts.add(value.getClass().getSimpleName());
    return digestOfSet(parts);
  }

  /** Whether a retry may have its parts in another order. */
  static boolean hasNoOrder(Object value, Part<Object> part) {
    return value instanceof Set || value instanceof Map || part.kind() == PartKind.BAG;
  }

  private static String digestOfSet(List<String> texts) {
    return digest(texts.stream().sorted().toList());
  }

  private static String digest(List<String> texts) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      texts.forEach(text -> sha.update(counted(text).getBytes(StandardCharsets.UTF_8)));
      return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(sha.digest(), DIGEST_BYTES));
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static String counted(String text) {
    return text.length() + ":" + text;
  }
}
