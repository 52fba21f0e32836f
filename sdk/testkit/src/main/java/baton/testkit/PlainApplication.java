package baton.testkit;

import baton.Entity;
import baton.Run;
import baton.Sender;
import baton.Timed;
import baton.Workflow;
import baton.compiler.application.Application;
import baton.steps.calls.BadCall;
import baton.steps.calls.UncompiledCalls;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An application's uncompiled classes, loaded once. Safe to share between threads. */
public final class PlainApplication {
  private final Map<String, Class<? extends Entity>> entityClasses = new HashMap<>();
  private final Map<String, Method> workflows = new HashMap<>();

  private final Map<String, Class<?>> owners = new HashMap<>();
  private final UncompiledCalls calls;

  public PlainApplication(Application application) {
    List<Class<?>> classes = new ArrayList<>();
    ClassLoader loader = new WatchingLoader(application.classPath());
    for (String name : application.classPath().own()) {
      try {
        Class<?> type = loader.loadClass(name.replace('/', '.'));
        add(type);
        classes.add(type);
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException(e);
      } catch (NoClassDefFoundError unusable) {
        // A class that no workflow uses may need a library that is not there.
      }
    }
    calls = new UncompiledCalls(classes, loader);
  }

  /** A world with no entities yet, for one thread at a time. */
  public Testkit newTestkit() {
    return new PlainTestkit(this);
  }

  public boolean hasTimersOrEffects() {
    return entityClasses.values().stream()
        .anyMatch(
            type -> Timed.class.isAssignableFrom(type) || Sender.class.isAssignableFrom(type));
  }

  /** Whether a name such as {@code Reservation/r1} is that of a run. */
  boolean isRun(String entity) {
    return entityClasses.get(entity.split("/", 2)[0]) instanceof Class<?> type
        && Run.class.isAssignableFrom(type);
  }

  private void add(Class<?> type) {
    if (Entity.class.isAssignableFrom(type)) {
      entityClasses.put(type.getSimpleName(), type.asSubclass(Entity.class));
    }
    for (Method method : type.getMethods()) {
      Method workflow = method.isBridge() ? method : marked(type, method);
      if (workflow != null && workflow.isAnnotationPresent(Workflow.class)) {
        workflow.setAccessible(true);
        owners.putIfAbsent(type.getSimpleName() + "." + method.getName(), type);
        workflows.merge(
            type.getSimpleName() + "." + method.getName(),
            workflow,
            (first, second) -> first.isBridge() ? second : first);
      }
    }
  }

  /** The method, or else the nearest one that it overrides, that is marked as a workflow. */
  private static Method marked(Class<?> type, Method method) {
    if (type == null) {
      return null;
    }
    try {
      Method declared = type.getMethod(method.getName(), method.getParameterTypes());
      if (declared.isAnnotationPresent(Workflow.class)) {
        return declared;
      }
    } catch (NoSuchMethodException notInherited) {
      return null;
    }
    for (Class<?> implemented : type.getInterfaces()) {
      if (marked(implemented, method) instanceof Method found) {
        return found;
      }
    }
    return marked(type.getSuperclass(), method);
  }

  Method workflow(Call call) {
    Method method = workflows.get(call.className() + "." + call.method());
    if (method == null || Modifier.isStatic(method.getModifiers()) != (call.key() == null)) {
      throw new IllegalArgumentException("no such workflow: " + call);
    }
    return method;
  }

  /** Refuses the arguments that a worker refuses. */
  void check(Call call) {
    Method method = workflow(call);
    Class<?> owner = owners.get(call.className() + "." + call.method());
    refusing(() -> calls.check(owner, method, call.key(), call.argumentsJson()));
  }

  void checkAnswer(Class<?> effect, String json) {
    refusing(() -> calls.checkAnswer(effect, json));
  }

  String answerJsonIn(Class<?> effect, int status, String body) {
    try {
      return calls.answerJsonIn(effect, status, body);
    } catch (BadCall notJson) {
      return body; // The check of the answer refuses it.
    }
  }

  private static void refusing(Runnable check) {
    try {
      check.run();
    } catch (BadCall refusal) {
      throw new IllegalArgumentException(refusal.getMessage(), refusal);
    }
  }

  Class<? extends Entity> entityClass(String simpleName) {
    Class<? extends Entity> type = entityClasses.get(simpleName);
    if (type == null) {
      throw new IllegalArgumentException("no entity class " + simpleName);
    }
    return type;
  }
}
