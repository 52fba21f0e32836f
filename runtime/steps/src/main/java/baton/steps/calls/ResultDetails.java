package baton.steps.calls;

import baton.Answer;
import baton.Entity;
import baton.abi.JdkNames;
import baton.description.DescriptionWriter;
import baton.steps.release.CompilerRelease;
import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Notes what the JSON of one result does not show: the class of a part that is of a subclass of its
 * declared one or of an {@linkplain ClassDetails open type}, the milliseconds of a {@link Date},
 * and the order of a sorted collection. It is stored after the result, as the reply's next member,
 * so the result keeps the form that every client knows: {@code "ann",
 * "details":{"":"shop.Savings"}}.
 *
 * <p>Those details serve the Java clients of 0.3, and are frozen. Later clients read only the last
 * one, which is the result's {@link baton.description.Description}.
 */
public final class ResultDetails {
  /** No result has this in it, since a {@link JsonWriter} writes no space between tokens. */
  private static final String START = ", \"details\":{";

  private static final byte[] START_BYTES = START.getBytes(StandardCharsets.US_ASCII);

  /** Likewise, no result or other detail has this in it. */
  private static final String DESCRIPTION = "\"description\": ";

  /** A generic class may refer to ever larger types. */
  private static final int MAX_SHAPES = 1_000;

  /** The names and indexes that lead to the part that is being written. */
  private final List<Object> path = new ArrayList<>();

  private final int maxBytes;

  final ClassDetails classes = new ClassDetails(this::pointerForAClass, this::addClass);

  /** Null until a part is met whose JSON alone leaves a doubt. */
  private JsonWriter out;

  /** These can be many times the size of the result, so they are the first to be left out. */
  private JsonWriter classMembers;

  ResultDetails(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The code of 0.2.0 gives none, since its replies must replay as they were. */
  static boolean mayBeNeededFor(Shape result) {
    Set<Shape> seen = new HashSet<>();
    Deque<Shape> open = new ArrayDeque<>(List.of(result));
    while (result.shapes.hasMarks && !open.isEmpty()) {
      Shape shape = open.remove();
      if (shape.hasSubclass
          || shape.raw == Date.class
          || shape.isOpen
          || shape.isUnsigned
          || (shape.raw == Pattern.class && givesAllDetails(shape))
          || mayBeSorted(shape)
          || isOwnInterface(shape)
          || (shape.form == JsonKind.OTHER && givesAllDetails(shape))
          || (shape.form == JsonKind.OTHER && !shape.shapes.superclasses.isEmpty())
          || seen.size() > MAX_SHAPES) {
        return true;
      } else if (seen.add(shape)) {
        open.addAll(shape.arguments);
        switch (shape.form) {
          case RECORD, PLAIN -> shape.fields().forEach(member -> open.add(member.shape()));
          case SEALED -> open.addAll(shape.variants().values());
          case COLLECTION, MAP -> open.add(shape.element());
          default -> {}
        }
      }
    }
    return false;
  }

  /** Outdated jars name no order, since their replies must replay as they were. */
  private static boolean mayBeSorted(Shape shape) {
    return !shape.shapes.isOutdated
        && (shape.form == JsonKind.MAP
            || (shape.form == JsonKind.COLLECTION && !List.class.isAssignableFrom(shape.raw)));
  }

  private static boolean givesAllDetails(Shape shape) {
    return shape.shapes.compiler.isAtLeast(CompilerRelease.V0_3_1);
  }

  /** The result alone, from the body of a committed reply. */
  public static String resultIn(String body) {
    int end = body.lastIndexOf(START);
    return end < 0 ? body : body.substring(0, end);
  }

  /** The length of the result within that body. */
  public static int resultLength(byte[] body) {
    if (body.length > 0 && body[body.length - 1] == '}') {
      for (int start = body.length - START_BYTES.length; start >= 0; start--) {
        if (body[start + 1] == ' '
            && Arrays.equals(
                body, start, start + START_BYTES.length, START_BYTES, 0, START_BYTES.length)) {
          return start;
        }
      }
    }
    return body.length;
  }

  /** The body without its description, which changes with the classes of the result's parts. */
  public static String withoutDescription(String body) {
    int start = body.lastIndexOf(DESCRIPTION);
    if (start < 0) {
      return body;
    }
    String before = body.substring(0, start);
    return before.endsWith(START)
        ? resultIn(before)
        : before.substring(0, before.length() - 1) + "}";
  }

  /**
   * Adds the description as the last detail. If there is no room for it, one that no client accepts
   * takes its place.
   */
  static byte[] withDescription(byte[] body, boolean hasDetails, String description, int maxBytes) {
    for (String text : List.of(description, DescriptionWriter.tooLarge())) {
      JsonWriter out = new JsonWriter(body.length + text.length() + 64, Integer.MAX_VALUE - 64);
      out.raw(hasDetails ? Arrays.copyOf(body, body.length - 1) : body);
      // The space keeps empty details apart from none, for withoutDescription.
      out.ascii(!hasDetails ? START : body[body.length - 2] == '{' ? " " : ",");
      if (out.ascii(DESCRIPTION).string(text).mark('}').size() <= maxBytes) {
        return out.toByteArray();
      }
    }
    return body;
  }

  /** Whether the JSON alone leaves a doubt of a kind that these details note. */
  boolean hasDoubt() {
    return classMembers != null || (out != null && out.size() > START.length());
  }

  public static Optional<String> detailsIn(String body) {
    int start = body.lastIndexOf(START);
    return start < 0 ? Optional.empty() : Optional.of(body.substring(start + START.length() - 1));
  }

  void enter(Object nameOrIndex) {
    path.add(nameOrIndex);
  }

  void leave() {
    path.removeLast();
  }

  void noteValue(Object value, Shape declared) {
    if (value instanceof Date date) {
      begin();
      add(Long.toString(date.getTime()));
    } else if (declared.isUnsigned && UnsignedNumbers.hasTopBit(value)) {
      add(UnsignedNumbers.DETAIL);
    } else if (value instanceof Pattern pattern && givesAllDetails(declared)) {
      add(Integer.toString(pattern.flags()));
    } else if (isOfSubclass(value, declared) || isObjectOfAnInterface(value, declared)) {
      add(value.getClass().getName());
    }
  }

  /** A caller loses nothing of the result with a lock or a formatter. */
  public static boolean mayHoldData(Object value) {
    return !(value instanceof Answer
        || value instanceof DateTimeFormatter
        || JdkNames.nameForPeople(value.getClass()).equals(Object.class.getName()));
  }

  /** Marks a part that is written as null only because it has no JSON form. */
  void noteLeftOut(Shape declared) {
    if (givesAllDetails(declared)) {
      add("lost:" + pointerFor(out), null);
    }
  }

  /** An interface of the application's, whose objects do not name their classes in JSON. */
  private static boolean isOwnInterface(Shape shape) {
    return shape.form == JsonKind.SOME_ENTITY && shape.raw.isInterface() && givesAllDetails(shape);
  }

  private static boolean isObjectOfAnInterface(Object value, Shape declared) {
    return isOwnInterface(declared)
        && List.of(JsonKind.PLAIN, JsonKind.RECORD)
            .contains(declared.ofInstance(value.getClass()).form);
  }

  /**
   * No pointer leads to a member's name, so the whole map is marked as unknown. Returns whether it
   * was.
   */
  boolean noteKeys(Iterable<?> keys, Shape declared) {
    for (Object key : keys) {
      if (isOfSubclass(key, declared)) {
        add(null);
        return true;
      }
    }
    return false;
  }

  void noteOrder(Object collection, Shape declared) {
    Class<?> known = declared.isOpen ? ClassDetails.classOf(collection) : declared.raw;
    if ((declared.isOpen || mayBeSorted(declared))
        && KeyOrders.detailOf(collection, known).orElse(null) instanceof String order) {
      begin();
      add(order);
    }
  }

  /** The client may know a part's type where this side does not, as in a map's entry. */
  private boolean isOfSubclass(Object value, Shape declared) {
    Class<?> type = value.getClass();
    Set<Class<?>> superclasses = declared.shapes.superclasses;
    boolean isInDoubt =
        declared.hasSubclass
            || (declared.form == JsonKind.OTHER
                && !(value instanceof Entity || value instanceof Enum)
                && (superclasses.contains(type) || superclasses.contains(type.getSuperclass())));
    if (isInDoubt) {
      begin();
    }
    return isInDoubt && type != declared.raw;
  }

  private void begin() {
    if (out == null) {
      out = new JsonWriter(64, Integer.MAX_VALUE - 64).ascii(START);
    }
  }

  private void add(String detail) {
    add(pointerFor(out), detail);
  }

  private void add(String name, String detail) {
    begin();
    if (!isFull(out)) {
      out.ascii(out.size() > START.length() ? "," : "");
      out.string(name).mark(':').string(detail);
    }
  }

  private String pointerForAClass() {
    return pointerFor(classMembers);
  }

  private void addClass(String name, String detail) {
    begin();
    if (classMembers == null) {
      classMembers = new JsonWriter(64, Integer.MAX_VALUE - 64);
    }
    if (!isFull(classMembers)) {
      classMembers.ascii(classMembers.size() > 0 ? "," : "").string(name).mark(':').string(detail);
    }
  }

  private boolean isFull(JsonWriter members) {
    return members != null && members.size() >= maxBytes;
  }

  /** Empty once nothing more is kept there, since a path of long names takes long to spell. */
  private String pointerFor(JsonWriter members) {
    StringBuilder pointer = new StringBuilder();
    for (Object step : isFull(members) ? List.of() : path) {
      pointer.append('/').append(step.toString().replace("~", "~0").replace("/", "~1"));
    }
    return pointer.toString();
  }

  /** A result that fits must commit, so the details are left out if they do not fit beside it. */
  byte[] after(byte[] result) {
    if (out == null || out.size() >= maxBytes - result.length) {
      return result;
    }
    if (classMembers != null && classMembers.size() + 1 < maxBytes - result.length - out.size()) {
      out.ascii(out.size() > START.length() ? "," : "").raw(classMembers.toByteArray());
    }
    byte[] body = Arrays.copyOf(result, result.length + out.size() + 1);
    System.arraycopy(out.array(), 0, body, result.length, out.size());
    body[body.length - 1] = '}';
    return body;
  }
}
