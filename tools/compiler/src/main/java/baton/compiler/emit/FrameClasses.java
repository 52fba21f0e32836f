package baton.compiler.emit;

import baton.abi.run.Frame;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Names;
import baton.compiler.route.Route;
import baton.compiler.split.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.objectweb.asm.Type;

/** Numbers the sites of a program, and makes the frame class of each. */
public final class FrameClasses {
  private final Application application;
  private final List<FrameClass> classes = new ArrayList<>();
  private final Map<Integer, StackTraceElement> places = new TreeMap<>();
  private int tailCallCount;

  public FrameClasses(Application application) {
    this.application = application;
  }

  /** The frame that takes a call's arguments to the worker of its target. */
  public FrameClass forCall(Method callee, List<Type> parameters) {
    FrameClass frame = add(callee, "Call", parameters);
    frame.defineCodec();
    return frame;
  }

  FrameClass forSplit(Method method, Split split) {
    List<Type> fields = split.saved().stream().map(value -> value.slot().type()).toList();
    FrameClass frame = add(method, "Step", fields);
    if (split.route() instanceof Route.Travels(long reentryMask)) {
      frame.defineCanTravel(reentryMask);
      frame.defineCodec();
    }
    addPlace(frame.site(), method, split);
    return frame;
  }

  /** A number for the line of a tail call, which has no site. */
  int placeOfTailCall(Method method, Split split) {
    int key = -1 - tailCallCount++;
    addPlace(key, method, split);
    return key;
  }

  private void addPlace(int key, Method method, Split split) {
    if (split.line() > 0) {
      String className = Names.binary(method.owner().name);
      String file = Objects.requireNonNullElse(method.owner().sourceFile, "?");
      places.put(key, new StackTraceElement(className, method.node().name, file, split.line()));
    }
  }

  private FrameClass add(Method method, String kind, List<Type> fields) {
    int site = Frame.FIRST_COMPILED_SITE + classes.size();
    String name = method.owner().name + "$$" + kind + "$" + site;
    FrameClass frame = new FrameClass(name, site, fields, application.hierarchy());
    classes.add(frame);
    return frame;
  }

  /** Call this once every step is written. */
  public void addToApplication() {
    classes.forEach(frame -> application.add(frame.node()));
  }

  /** In the order of their sites. */
  List<FrameClass> all() {
    return classes;
  }

  Map<Integer, StackTraceElement> places() {
    return places;
  }
}
