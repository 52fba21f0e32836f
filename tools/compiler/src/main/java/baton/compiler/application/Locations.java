package baton.compiler.application;

import baton.compiler.diagnostics.Location;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds where things are in the sources. Class files give lines only to instructions, so a
 * declaration is looked up in the source text if there is one, and else placed at the nearest code.
 */
public final class Locations {
  private final Application application;

  public Locations(Application application) {
    this.application = application;
  }

  public Location of(Method method, AbstractInsnNode instruction) {
    for (AbstractInsnNode at = instruction; at != null; at = at.getPrevious()) {
      if (at instanceof LineNumberNode number) {
        return at(method.owner(), number.line, method.toString());
      }
    }
    return of(method);
  }

  public Location of(Method method) {
    ClassNode owner = method.owner();
    String name = method.isConstructor() ? Application.simpleName(owner) : method.node().name;
    int firstCode = firstLine(method.node()).orElse(0);
    List<Integer> declarations =
        linesMatching(owner, "(?<!new|return|[.=(,:?{+!-])(^|\\s)\\s*+" + quote(name) + "\\s*\\(");
    int typeLine = of(owner).line();
    int line =
        firstCode == 0
            ? declarations.stream().filter(n -> n >= typeLine).findFirst().orElse(typeLine)
            : declarations.stream()
                .filter(n -> n <= firstCode && n >= typeLine)
                .reduce((_, later) -> later)
                .orElse(firstCode);
    return at(owner, line, method.toString());
  }

  public Location of(Field field) {
    ClassNode owner = field.owner();
    int typeLine = of(owner).line();
    String declaration = "[\\w>\\],]\\s+" + quote(field.node().name) + "\\s*(\\[\\s*])*\\s*[=;,)]";
    int line =
        linesMatching(owner, "(?<!retur)" + declaration).stream()
            .filter(n -> n >= typeLine)
            .findFirst()
            .orElseGet(() -> firstStore(field).orElse(typeLine));
    return at(owner, line, field.toString());
  }

  public Location of(ClassNode type) {
    String name = Application.simpleName(type);
    int firstCode =
        type.methods.stream().flatMapToInt(method -> firstLine(method).stream()).min().orElse(1);
    List<Integer> lines = linesMatching(type, "\\b(class|interface|enum|record)\\s+" + quote(name));
    int line =
        name.isEmpty() || lines.isEmpty()
            ? firstCode
            : lines.stream()
                .filter(n -> n <= firstCode)
                .reduce((_, later) -> later)
                .orElse(lines.getFirst());
    return at(type, line, name);
  }

  private OptionalInt firstStore(Field field) {
    for (MethodNode method : field.owner().methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof FieldInsnNode access
            && access.owner.equals(field.owner().name)
            && access.name.equals(field.node().name)
            && method.name.startsWith("<")) {
          return OptionalInt.of(of(new Method(field.owner(), method), instruction).line());
        }
      }
    }
    return OptionalInt.empty();
  }

  private static OptionalInt firstLine(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LineNumberNode number) {
        return OptionalInt.of(number.line);
      }
    }
    return OptionalInt.empty();
  }

  private List<Integer> linesMatching(ClassNode type, String regex) {
    Pattern pattern = Pattern.compile(regex);
    List<String> lines =
        application.source(Application.sourcePath(type)).orElse("").lines().toList();
    return IntStream.range(0, lines.size())
        .filter(index -> !lines.get(index).matches("\\s*(//|/?\\*).*"))
        .filter(index -> pattern.matcher(lines.get(index)).find())
        .mapToObj(index -> index + 1)
        .toList();
  }

  private static String quote(String name) {
    return Pattern.quote(name) + "\\b";
  }

  private Location at(ClassNode type, int line, String within) {
    String path = Application.sourcePath(type);
    return new Location(path, line, application.sourceLine(path, line).orElse(""), within);
  }
}
