package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What the compiler has inferred of a run's variable, or one that a local class captures, whose
 * type its class file does not give.
 *
 * @param names the binary name of the class, and then of its supertypes. It is empty if nothing is
 *     known.
 * @param isDeclared false if it is only the type of a value, which may be narrower than its place
 * @param mayBe what the stored value may be
 * @param mustNotBe what the code after the wait relies on it not to be
 */
public record InferredType(
    List<String> names,
    boolean isDeclared,
    List<InferredType> arguments,
    List<Trait> mayBe,
    List<Trait> mustNotBe) {
  /** What Kotlin's type says of a value, and the JVM's does not. Written as its ordinal. */
  public enum Trait {
    NULL,
    READ_ONLY;

    @Override
    public String toString() {
      return this == NULL ? "null" : "read-only";
    }
  }

  /** Holds each under its {@link #keyOf key}. */
  public static final String RESOURCE = "META-INF/baton/inferred-types";

  /** In the place of a field. Its names are those of the effects whose answers a wait holds. */
  public static final String EFFECTS = "(effects)";

  /** Of a value that belongs to none of Kotlin's value classes. */
  public static final String PLAIN = "(no value class)";

  /** Classes that share only these are unrelated. */
  private static final Pattern COMMON =
      Pattern.compile(
          "java\\.(lang\\.(Object|Record|Enum|Number|Comparable|Cloneable|constant\\..*)|io\\.Serializable)");

  public InferredType(List<String> names, boolean isDeclared, List<InferredType> arguments) {
    this(names, isDeclared, arguments, List.of(), List.of());
  }

  public static String keyOf(String waitClass, String field) {
    return waitClass + " " + field;
  }

  /** False only if both are known. The function gives an old class's name in the next version. */
  boolean mayFit(InferredType now, UnaryOperator<String> successors) {
    if (names.isEmpty() || now.names.isEmpty()) {
      return true;
    } else if (isPerhapsUnwrapped() && now.isPerhapsUnwrapped()) {
      return successors.apply(names.getLast()).equals(now.names.getLast());
    } else if (!now.isDeclared && COMMON.matcher(names.getFirst()).matches()) {
      return now.names.contains(names.getFirst());
    }
    List<String> accepted =
        now.names.stream()
            .filter(
                name ->
                    name.equals(now.names.getFirst())
                        || !(now.isDeclared
                            || name.equals(PLAIN)
                            || COMMON.matcher(name).matches()))
            .toList();
    return names.stream().map(successors).anyMatch(accepted::contains)
        && (arguments.size() != now.arguments.size()
            || IntStream.range(0, arguments.size())
                .allMatch(i -> arguments.get(i).mayFit(now.arguments.get(i), successors)));
  }

  /** Whether it is one of the application's value classes, or else the value inside that. */
  private boolean isPerhapsUnwrapped() {
    return !isDeclared && names.getFirst().equals(PLAIN) && !names.getLast().startsWith("kotlin.");
  }

  public static byte[] toBytes(Map<String, InferredType> types) {
    ByteWriter out = new ByteWriter();
    new TreeMap<>(types).forEach((key, type) -> type.write(out.writeString(key)));
    return out.toByteArray();
  }

  /** Null stands for a jar from before 0.3.1, in which nothing was inferred. */
  public static Map<String, InferredType> fromBytes(byte[] bytes) {
    Map<String, InferredType> types = new TreeMap<>();
    ByteReader in = new ByteReader(bytes == null ? new byte[0] : bytes);
    while (in.hasMore()) {
      types.put(in.readString(), read(in));
    }
    return types;
  }

  private void write(ByteWriter out) {
    out.writeUnsigned(names.size());
    names.forEach(out::writeString);
    out.writeBoolean(isDeclared).writeUnsigned(arguments.size());
    arguments.forEach(argument -> argument.write(out));
    for (List<Trait> traits : List.of(mayBe, mustNotBe)) {
      out.writeUnsigned(traits.size());
      traits.forEach(trait -> out.writeUnsigned(trait.ordinal()));
    }
  }

  private static InferredType read(ByteReader in) {
    return new InferredType(
        IntStream.range(0, in.readCount()).mapToObj(_ -> in.readString()).toList(),
        in.readBoolean(),
        IntStream.range(0, in.readCount()).mapToObj(_ -> read(in)).toList(),
        readTraits(in),
        readTraits(in));
  }

  private static List<Trait> readTraits(ByteReader in) {
    return IntStream.range(0, in.readCount())
        .mapToObj(_ -> Trait.values()[in.readBelow(Trait.values().length)])
        .toList();
  }

  @Override
  public String toString() {
    String applied =
        arguments.stream().map(Object::toString).collect(Collectors.joining(", ", "<", ">"));
    return names.isEmpty()
        ? "?"
        : (isPerhapsUnwrapped() ? names.getLast() : names.getFirst()).replaceFirst(".*\\.", "")
            + (arguments.isEmpty() ? "" : applied);
  }
}
