package baton.abi.util;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The methods that an application's subclass of a JDK collection may override. The JDK builds some
 * of a collection's methods on others, and so calls an override from them. overrides.txt lists only
 * methods that {@code OverridesTest} sees the JDK and the stand-in call alike.
 */
public final class Overrides {
  private static final String NOT_WITH_VIEWS = "!";
  private static final Pattern MAKES_VIEW =
      Pattern.compile(
          "reversed|subList|rotate|descending\\w+|sequenced\\w+|navigableKeySet|(sub|head|tail)(Map|Set)"
              + "|putFirst|putLast");
  private static final Map<String, List<String>> BY_CLASS = read();

  private Overrides() {}

  /** Classes go by their simple names, and methods by their {@link #signature}. */
  public static boolean isAllowed(String collection, String method) {
    return listed(collection).contains(method);
  }

  /** Whether it may be overridden provided that nothing {@linkplain #makesView makes a view}. */
  public static boolean isAllowedWithoutViews(String collection, String method) {
    return listed(collection).contains(method + NOT_WITH_VIEWS);
  }

  /** Whether a method of this name makes a reversed or partial view, or acts as if through one. */
  public static boolean makesView(String methodName) {
    return MAKES_VIEW.matcher(methodName).matches();
  }

  /** Such as {@code add(int,Object)}, from a name and a JVM descriptor. */
  public static String signature(String name, String descriptor) {
    return MethodTypeDesc.ofDescriptor(descriptor).parameterList().stream()
        .map(ClassDesc::displayName)
        .collect(Collectors.joining(",", name + "(", ")"));
  }

  static Set<String> classes() {
    return BY_CLASS.keySet();
  }

  static List<String> listed(String collection) {
    return BY_CLASS.getOrDefault(collection, List.of());
  }

  private static Map<String, List<String>> read() {
    try (InputStream in = Overrides.class.getResourceAsStream("overrides.txt")) {
      String text = new String(in.readAllBytes(), StandardCharsets.UTF_8).replaceAll("#.*", "");
      Map<String, List<String>> byClass = new java.util.TreeMap<>();
      for (String paragraph : text.strip().split("\n\n")) {
        List<String> words = List.of(paragraph.split("\\s+"));
        byClass.put(words.getFirst(), words.subList(1, words.size()));
      }
      return byClass;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
