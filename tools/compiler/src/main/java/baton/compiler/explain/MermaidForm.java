package baton.compiler.explain;

import baton.compiler.application.Method;
import java.util.List;

/** Some methods' steps as a flowchart. A box is a split, and a dotted arrow is a call. */
final class MermaidForm {
  private MermaidForm() {}

  static String of(List<MethodSteps> methods) {
    StringBuilder chart = new StringBuilder("flowchart TD\n");
    List<Method> shown = methods.stream().map(MethodSteps::method).toList();
    StringBuilder calls = new StringBuilder();
    for (int number = 0; number < methods.size(); number++) {
      MethodSteps method = methods.get(number);
      String id = "m" + number;
      chart.append("  subgraph " + id + "[\"" + escape(method.name()) + "\"]\n");
      chart.append("    " + id + "start([start])\n    " + id + "end([done])\n");
      arrows(chart, id, id + "start", method.firstHops());
      for (int i = 0; i < method.hops().size(); i++) {
        MethodSteps.Hop hop = method.hops().get(i);
        String box = id + "s" + i;
        chart.append("    " + box + "[\"" + label(hop) + "\"]\n");
        arrows(chart, id, box, hop.next());
        hop.callees().stream()
            .filter(shown::contains)
            .forEach(
                callee -> calls.append("  " + box + " -.-> m" + shown.indexOf(callee) + "start\n"));
      }
      chart.append("  end\n");
    }
    return chart.append(calls).toString();
  }

  private static void arrows(StringBuilder chart, String method, String from, List<Integer> next) {
    for (int hop : next) {
      chart.append(
          "    " + from + " --> " + method + (hop == MethodSteps.END ? "end" : "s" + hop) + "\n");
    }
  }

  private static String label(MethodSteps.Hop hop) {
    String live = hop.live().isEmpty() ? "" : ": " + escape(String.join(", ", hop.live()));
    return "line " + hop.line() + ": " + escape(hop.target()) + "<br/>" + hop.routeName() + live;
  }

  private static String escape(String text) {
    return text.replace("\"", "#quot;").replace("<", "#lt;").replace(">", "#gt;");
  }
}
