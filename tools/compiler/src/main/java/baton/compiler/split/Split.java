package baton.compiler.split;

import baton.compiler.application.Method;
import baton.compiler.liveness.LiveValue;
import baton.compiler.route.Route;
import java.util.List;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * A call that may be remote, where one step of a method ends and the next begins.
 *
 * @param callees the methods that it may run and that may suspend; none for a look-up
 * @param live the variables, and then the waiting operands from the lowest
 */
public record Split(
    MethodInsnNode call, int line, List<Method> callees, List<LiveValue> live, Route route) {

  public boolean hasFrame() {
    return route instanceof Route.Travels || route instanceof Route.Parks;
  }

  /** The live values that are fields of the frame. */
  public List<LiveValue> saved() {
    return live.stream().filter(LiveValue::isSaved).toList();
  }

  @Override
  public String toString() {
    return "line " + line + ": " + call.owner + "." + call.name + " " + saved() + " " + route;
  }
}
