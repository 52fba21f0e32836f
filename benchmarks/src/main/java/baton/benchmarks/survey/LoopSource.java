package baton.benchmarks.survey;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.BaseStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a workflow that makes one JDK call in a loop, on the values in samples.txt. */
final class LoopSource {
  /** The start of the class that holds the workflows. */
  static final String PREAMBLE = resource("Loops.java");

  private static final Map<String, String> SAMPLES =
      resource("samples.txt")
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(line -> line.split(" ", 2))
          .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));

  private final List<String> declarations = new ArrayList<>();
  private boolean lacksSample;

  private LoopSource() {}

  /** One line of source, or nothing if there is no sample of some operand. */
  static Optional<String> workflow(String name, Class<?> owner, Executable member) {
    LoopSource source = new LoopSource();
    String statement = use(source.call(owner, member), member);
    String line =
        ("@Workflow public static long %s(int n, int w, int k, int turns) throws Throwable { %s"
                + " long sum = 0; mark(); for (int i = 0; i < turns; i++) {"
                + " try { %s; } catch (Exception e) { sum++; } } mark(); return sum; }")
            .formatted(name, String.join(" ", source.declarations), statement);
    return source.lacksSample ? Optional.empty() : Optional.of(line);
  }

  private String call(Class<?> owner, Executable member) {
    String arguments =
        Arrays.stream(member.getParameterTypes())
            .map(type -> isParsed(type, owner, member) ? textOf(owner) : operand(type))
            .collect(joining(", ", "(", ")"));
    if (member instanceof Constructor) {
      return "new " + owner.getCanonicalName() + arguments;
    }
    boolean isStatic = Modifier.isStatic(member.getModifiers());
    return (isStatic ? owner.getCanonicalName() : operand(owner))
        + "."
        + member.getName()
        + arguments;
  }

  /** The result is used, so that the JIT cannot drop the call. */
  private static String use(String call, Executable member) {
    Class<?> result = member instanceof Method method ? method.getReturnType() : Object.class;
    if (result == void.class) {
      return call;
    } else if (result == boolean.class) {
      return "sum += " + call + " ? 1 : 0";
    } else if (result.isPrimitive()) {
      return "sum += (long) " + call;
    } else if (BaseStream.class.isAssignableFrom(result) && result != BaseStream.class) {
      return call + ".limit(n).forEach(x -> {})";
    }
    return "sum += " + call + " == null ? 1 : 0";
  }

  /** Text that the call would reject at its first character would measure only the exception. */
  private static boolean isParsed(Class<?> parameter, Class<?> owner, Executable member) {
    return CharSequence.class.isAssignableFrom(parameter)
        && !CharSequence.class.isAssignableFrom(owner)
        && SAMPLES.containsKey(owner.getSimpleName())
        && (member instanceof Constructor
            || member.getName().matches("parse.*|of|valueOf|fromString|create|decode|getInstance"));
  }

  private String textOf(Class<?> owner) {
    String value =
        owner.getSimpleName().equals("DateTimeFormatter")
            ? "time(k).format(" + sample(owner) + ")"
            : "\"\" + " + sample(owner);
    return declare("String", value);
  }

  private String operand(Class<?> type) {
    String[] parts = sample(type).split(" -> (?=.*\\$)", 2);
    if (parts.length == 1) {
      return declare(type.getCanonicalName(), parts[0]);
    }
    String made = parts[1].replace("$", declare(parts[0], SAMPLES.get(parts[0])));
    return "((" + type.getCanonicalName() + ") " + made + ")";
  }

  private String declare(String type, String value) {
    String name = "v" + declarations.size();
    declarations.add(type + " " + name + " = " + value + ";");
    return name;
  }

  private String sample(Class<?> type) {
    Optional<String> sample =
        Optional.ofNullable(SAMPLES.get(type.getSimpleName()))
            .or(() -> constant(type))
            .or(() -> lambda(type))
            .or(() -> constructed(type));
    lacksSample |= sample.isEmpty();
    return sample.orElse("null");
  }

  private static Optional<String> constant(Class<?> type) {
    return Arrays.stream(type.getFields())
        .filter(field -> field.getType() == type && Modifier.isStatic(field.getModifiers()))
        .map(field -> type.getCanonicalName() + "." + field.getName())
        .findFirst();
  }

  private Optional<String> lambda(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .filter(_ -> type.isAnnotationPresent(FunctionalInterface.class))
        .filter(method -> Modifier.isAbstract(method.getModifiers()))
        .findFirst()
        .map(
            method ->
                IntStream.range(0, method.getParameterCount())
                        .mapToObj(index -> "p" + index)
                        .collect(joining(", ", "(", ")->"))
                    + bodyOf(method));
  }

  private String bodyOf(Method method) {
    Class<?> result = method.getReturnType();
    if (result == void.class) {
      return "{}";
    }
    return method.getParameterCount() > 0 && method.getParameterTypes()[0] == result
        ? "p0"
        : operand(result);
  }

  private static Optional<String> constructed(Class<?> type) {
    return Arrays.stream(type.getConstructors())
        .filter(constructor -> constructor.getParameterCount() == 0)
        .map(_ -> "new " + type.getCanonicalName() + "()")
        .findFirst();
  }

  private static String resource(String name) {
    try (InputStream in = LoopSource.class.getResourceAsStream("/survey/" + name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
