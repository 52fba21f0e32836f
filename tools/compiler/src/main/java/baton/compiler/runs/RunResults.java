package baton.compiler.runs;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import baton.review.upgrade.UsedResults;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.tree.ClassNode;

/**
 * Says who may compute with the result of a run, and so must get it in the present unit. A client
 * may with any but a text, and the application's code with any that it asks for.
 */
public final class RunResults {
  private final Application application;
  private final Hierarchy hierarchy;

  public RunResults(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  public UsedResults used() {
    return new UsedResults(
        new OptIns(application)
            .implementing(OptIns.RUN).stream()
                .filter(run -> userOf(run).isPresent())
                .map(Application::simpleName)
                .collect(Collectors.toSet()));
  }

  /** As a message names it. */
  public Optional<String> userOf(ClassNode run) {
    boolean isText = new OptIns(application).resultSignature(run).equals("Ljava/lang/String;");
    return application.methods().stream()
        .filter(method -> !method.owner().name.startsWith("baton/") && asksFor(run, method))
        .findFirst()
        .map(Method::toString)
        .or(() -> Optional.of("clients").filter(_ -> !isText));
  }

  private boolean asksFor(ClassNode run, Method method) {
    return Stream.of(method.node().instructions.toArray())
        .map(CallTarget::of)
        .filter(call -> call != null && isNamedResult(call))
        .anyMatch(
            call ->
                hierarchy.subtypes(run.name).stream()
                    .anyMatch(each -> hierarchy.isSubtype(each.name, call.owner())));
  }

  private static boolean isNamedResult(CallTarget call) {
    return call.name().equals("result") && call.descriptor().startsWith("()");
  }

  /** Whether it calls {@code result()} of any run. */
  public boolean isAskedForBy(CallTarget call) {
    return isNamedResult(call) && hierarchy.isSubtype(call.owner(), OptIns.RUN);
  }
}
