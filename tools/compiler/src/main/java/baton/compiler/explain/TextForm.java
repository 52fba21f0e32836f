package baton.compiler.explain;

import baton.compiler.route.Route;

/** A method's steps as text. */
final class TextForm {
  private TextForm() {}

  static String of(MethodSteps method) {
    StringBuilder text = new StringBuilder(method.name());
    long steps =
        1 + method.hops().stream().filter(hop -> !(hop.route() instanceof Route.Tail)).count();
    text.append(method.isWorkflow() ? " (workflow): " : ": ");
    text.append(steps).append(steps == 1 ? " step" : " steps");
    text.append(method.hops().isEmpty() ? ", no remote calls\n" : "\n");
    if (method.isCallback() && !method.hops().isEmpty()) {
      text.append("  slow path: when the JDK calls this, its frames wait on a parked fiber\n");
    }
    String file = method.file().substring(method.file().lastIndexOf('/') + 1);
    for (int i = 0; i < method.hops().size(); i++) {
      MethodSteps.Hop hop = method.hops().get(i);
      text.append("  split ").append(i + 1).append(" at ").append(file).append(':');
      text.append(hop.line()).append(", calling ").append(hop.target()).append('\n');
      if (!hop.source().isEmpty()) {
        text.append("      | ").append(hop.source()).append('\n');
      }
      text.append("      live:  ");
      text.append(hop.live().isEmpty() ? "nothing" : String.join(", ", hop.live()));
      text.append("\n      route: ").append(hop.routeName());
      text.append(hop.reason().isEmpty() ? "" : " (" + hop.reason() + ")").append('\n');
    }
    return text.toString();
  }
}
