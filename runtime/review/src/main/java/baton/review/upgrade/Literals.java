package baton.review.upgrade;

import baton.abi.codec.StoredClasses;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The instance fields, and the variables at each wait, to which one version only ever gives one
 * literal. javac copies the value of a final one to each use, so the code does not read what was
 * stored. A deploy must therefore give it the value that it has had.
 *
 * @param isKnown false for a jar from before 0.3.1
 * @param byClass by the name of the declaring class or the wait's class, and then of the field
 */
public record Literals(boolean isKnown, Map<String, Map<String, Literal>> byClass) {
  public static final String RESOURCE = "META-INF/baton/literals";

  /** A value as text, and whether it is copied to each use. */
  public record Literal(String value, boolean isFolded, FoldedTests tests) {
    /** Whether it stands for a Kotlin variable that is noted only for its later code. */
    boolean isComputed() {
      return value.equals(FoldedTests.NOT_NULL)
          || (tests.fact().isEmpty() && !tests.equals(FoldedTests.NONE));
    }
  }

  /** Whether the next version's code would see another value than a stored object has. */
  boolean isOverriddenBy(Literals next, Field was, Field now) {
    return isOverridden(
        of(was.getDeclaringClass()).get(was.getName()),
        next.of(now.getDeclaringClass()).get(now.getName()));
  }

  /** The names of the variables of which the same is true for a run at that wait. */
  List<String> overriddenBy(Literals next, Class<?> wait, Class<?> successor) {
    return variablesWhere(this::isOverridden, next, wait, successor);
  }

  /** The names of the variables whose old and new {@link FoldedTests} have that relation. */
  List<String> withFoldedTests(
      BiPredicate<FoldedTests, FoldedTests> relation,
      Literals next,
      Class<?> wait,
      Class<?> successor) {
    return variablesWhere(
        (was, now) ->
            isKnown && relation.test(was == null ? FoldedTests.NONE : was.tests, now.tests),
        next,
        wait,
        successor);
  }

  /**
   * Kotlin writes a large unsigned literal as a negative one, and the same in a wider type as not.
   */
  boolean mayBeUnsigned(Literals next, Class<?> wait, Class<?> successor, String variable) {
    return of(wait).get(variable) instanceof Literal was
        && next.of(successor).get(variable) instanceof Literal now
        && was.tests.fact().startsWith("-")
        && now.value.matches("[0-9]+");
  }

  /** The old literal is null if the variable was stored with any other value. */
  private List<String> variablesWhere(
      BiPredicate<Literal, Literal> test, Literals next, Class<?> wait, Class<?> successor) {
    Set<String> stored = StoredClasses.fieldsOf(wait).keySet();
    return next.of(successor).keySet().stream()
        .filter(
            name ->
                stored.contains(name)
                    || (of(wait).get(name) instanceof Literal was && !was.isComputed()))
        .filter(name -> test.test(of(wait).get(name), next.of(successor).get(name)))
        .toList();
  }

  private boolean isOverridden(Literal was, Literal now) {
    return isKnown && now != null && now.isFolded && (was == null || !was.value.equals(now.value));
  }

  private Map<String, Literal> of(Class<?> type) {
    return byClass.getOrDefault(type.getName(), Map.of());
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    for (var type : new TreeMap<>(byClass).entrySet()) {
      for (var field : new TreeMap<>(type.getValue()).entrySet()) {
        out.writeString(type.getKey()).writeString(field.getKey());
        out.writeString(field.getValue().value).writeBoolean(field.getValue().isFolded);
        field.getValue().tests.write(out);
      }
    }
    return out.toByteArray();
  }

  /** Null stands for a jar without the resource. */
  public static Literals fromBytes(byte[] bytes) {
    Literals literals = new Literals(bytes != null, new TreeMap<>());
    ByteReader in = new ByteReader(bytes == null ? new byte[0] : bytes);
    while (in.hasMore()) {
      literals
          .byClass
          .computeIfAbsent(in.readString(), _ -> new TreeMap<>())
          .put(
              in.readString(),
              new Literal(in.readString(), in.readBoolean(), FoldedTests.read(in)));
    }
    return literals;
  }
}
