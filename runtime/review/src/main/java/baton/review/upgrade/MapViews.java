package baton.review.upgrade;

import baton.abi.jar.JarLoader;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds code that may keep a view of a map's keys or values. A view is stored with its whole map,
 * and its type names only one half of that.
 */
final class MapViews {
  private static final Pattern MAKES_VIEW = Pattern.compile("(?i).*keySet|(sequenced)?values");
  private static final Pattern ONLY_READS =
      Pattern.compile(
          "<init>|iterator|stream|forEach|size|isEmpty|toArray|copyOf|join|clear"
              + "|contains|remove|removeIf|(add|contains|remove|retain)All");

  private MapViews() {}

  static boolean mayBeKeptBy(Class<?> type) {
    return type.getClassLoader() instanceof JarLoader jar
        && jar.entry(type.getName().replace('.', '/') + ".class") instanceof byte[] bytes
        && ClassFile.of().parse(bytes).methods().stream()
            .flatMap(method -> method.code().stream())
            .anyMatch(MapViews::mayBeKeptBy);
  }

  /** A view counts as kept unless the very next call is one that only reads it. */
  private static boolean mayBeKeptBy(CodeModel code) {
    List<InvokeInstruction> calls =
        code.elementStream()
            .filter(InvokeInstruction.class::isInstance)
            .map(InvokeInstruction.class::cast)
            .filter(call -> !isCharge(call))
            .toList();
    return IntStream.range(0, calls.size())
        .filter(i -> MAKES_VIEW.matcher(calls.get(i).name().stringValue()).matches())
        .filter(i -> !calls.get(i).typeSymbol().returnType().isArray())
        .anyMatch(i -> i + 1 == calls.size() || !onlyReads(calls.get(i + 1)));
  }

  private static boolean isCharge(InvokeInstruction call) {
    return call.owner().asInternalName().startsWith("baton/abi/charges/")
        && call.type().stringValue().endsWith("V");
  }

  private static boolean onlyReads(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    return (owner.startsWith("java/") || owner.startsWith("baton/abi/"))
        && ONLY_READS.matcher(call.name().stringValue()).matches();
  }
}
