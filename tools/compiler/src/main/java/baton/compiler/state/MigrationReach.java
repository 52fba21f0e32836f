package baton.compiler.state;

import baton.abi.codec.CompiledMigration;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.tree.MethodInsnNode;

/** What a migration may use of other objects, for its {@link CompiledMigration}. */
final class MigrationReach {
  private static final Pattern COLLECTION =
      Pattern.compile("(java/util|kotlin/collections)/[^$]*(Map|Set|Collection|Queue|List)[^$]*");

  /** These copy or count the elements, and so miss none in a collection that is out of order. */
  private static final Set<String> COPYING =
      Set.of(
          "<init> add addAll copyOf entrySet forEach isEmpty iterator keySet merge of put putAll size stream toArray values"
              .split(" "));

  private MigrationReach() {}

  /** The elements of the annotation. */
  static List<Object> describe(Application application, List<Constructor> chain, List<Field> own) {
    List<Method> constructors = chain.stream().map(each -> each.method).toList();
    CodeReach reach =
        new CodeReach(
            application,
            chain.stream().flatMap(each -> each.flow.instructions().stream()).toList());
    return List.of(
        "readOfOthers",
        reach.read.stream()
            .filter(Objects::nonNull)
            .filter(field -> !own.contains(field))
            .map(field -> field.owner().name.replace('/', '.') + " " + field.node().name)
            .sorted()
            .toList(),
        "searches",
        Stream.concat(constructors.stream(), reach.methods())
            .flatMap(method -> Instructions.calls(method.node()).stream())
            .anyMatch(MigrationReach::maySearch));
  }

  private static boolean maySearch(MethodInsnNode call) {
    return COLLECTION.matcher(call.owner).matches() && !COPYING.contains(call.name);
  }
}
