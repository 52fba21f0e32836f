package baton.compiler.explain;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.split.SplitProgram;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How an application was split, in the terms of its source. */
public final class Explanation {
  /** The name of the JSON form in the jar. */
  public static final String RESOURCE = "baton/steps.json";

  private final List<MethodSteps> methods;

  public Explanation(Application application, SplitProgram program) {
    methods = new Describer(application, program).describeAll();
  }

  /** Whether a method of this name, such as {@code Cart.add}, exists. */
  public boolean knows(String name) {
    return !named(name).isEmpty();
  }

  /** That method and all that it may call, or the whole application if the name is null. */
  public String text(String name) {
    return reachedFrom(name).stream().map(TextForm::of).collect(Collectors.joining("\n"));
  }

  /** The same as {@link #text}, as a Mermaid flowchart. */
  public String mermaid(String name) {
    return MermaidForm.of(reachedFrom(name));
  }

  private List<MethodSteps> named(String name) {
    return methods.stream().filter(method -> method.name().equals(name)).toList();
  }

  private List<MethodSteps> reachedFrom(String name) {
    List<MethodSteps> reached =
        new ArrayList<>(
            name == null ? methods.stream().filter(MethodSteps::isWorkflow).toList() : named(name));
    Map<Method, MethodSteps> unseen = new LinkedHashMap<>();
    methods.stream().filter(m -> !m.hops().isEmpty()).forEach(m -> unseen.put(m.method(), m));
    reached.forEach(root -> unseen.remove(root.method()));
    Set<List<Method>> followed = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int i = 0; i < reached.size(); i++) {
      MethodSteps method = reached.get(i);
      Stream.concat(
              method.hops().stream().map(MethodSteps.Hop::callees), Stream.of(method.callees()))
          .filter(followed::add)
          .flatMap(List::stream)
          .forEach(callee -> Optional.ofNullable(unseen.remove(callee)).ifPresent(reached::add));
    }
    if (name == null) {
      reached.addAll(unseen.values());
    }
    return reached;
  }

  /** What to store in the jar, for the console. */
  public Map<String, byte[]> resources() {
    return Map.of(RESOURCE, JsonForm.of(reachedFrom(null)));
  }
}
