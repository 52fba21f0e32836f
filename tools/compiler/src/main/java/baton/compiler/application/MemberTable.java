package baton.compiler.application;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a resource file says about the JDK's members. A line {@code [types]} opens a section. Each
 * line in it has members, as {@code name} or {@code name(argument descriptors)} joined by {@code
 * |}, and then what is said of them. {@code *} is any text and {@code ?} any character.
 */
public final class MemberTable<T> {
  private record Row<T>(Pattern members, T value) {}

  private record Section<T>(Pattern types, List<Row<T>> rows) {}

  private final List<Section<T>> sections = new ArrayList<>();

  /** Reads the file that lies beside that class. */
  public MemberTable(Class<?> beside, String file, Function<String, T> parseValue) {
    for (String line : read(beside, file).lines().map(String::strip).toList()) {
      if (line.startsWith("[")) {
        List<String> types = List.of(line.substring(1, line.length() - 1).split("\\s+"));
        sections.add(new Section<>(anyOf(types), new ArrayList<>()));
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        String[] parts = line.split("\\s+", 2);
        List<String> members =
            Arrays.stream(parts[0].split("\\|")).map(m -> m.endsWith(")") ? m : m + "(*)").toList();
        T value = parseValue.apply(parts.length > 1 ? parts[1] : "");
        sections.getLast().rows().add(new Row<>(anyOf(members), value));
      }
    }
  }

  /** The first row for this member in a section for any of the types. Fields take no arguments. */
  public Optional<T> find(Iterable<String> types, String name, String descriptor) {
    int argumentsEnd = descriptor.indexOf(')');
    String member = name + (argumentsEnd < 0 ? "()" : descriptor.substring(0, argumentsEnd + 1));
    return sections.stream()
        .filter(section -> anyMatches(types, section.types().asMatchPredicate()))
        .flatMap(section -> section.rows().stream())
        .filter(row -> row.members().matcher(member).matches())
        .map(Row::value)
        .findFirst();
  }

  private static boolean anyMatches(Iterable<String> types, Predicate<String> test) {
    for (String type : types) {
      if (test.test(type)) {
        return true;
      }
    }
    return false;
  }

  private static Pattern anyOf(List<String> globs) {
    return Pattern.compile(
        globs.stream()
            .map(glob -> glob.replaceAll("[$()\\[]", "\\\\$0").replace("*", ".*").replace('?', '.'))
            .collect(Collectors.joining("|")));
  }

  private static String read(Class<?> beside, String file) {
    try (InputStream in = beside.getResourceAsStream(file)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
