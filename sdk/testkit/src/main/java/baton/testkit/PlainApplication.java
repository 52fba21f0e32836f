package baton.testkit;

import baton.Entity;
import baton.Run;
import baton.Sender;
import baton.Timed;
import baton.Workflow;
import baton.compiler.application.Application;
import baton.steps.calls.BadCall;
import baton.steps.calls.UncompiledCalls;
import baton.steps.calls.UnorderedArrays;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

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
    addWorkflows(type, type);
  }

  /**
   * As on a worker, the most derived declaration that is marked gives a workflow its types, and a
   * call of it runs whatever overrides it. A bridge has the mark too, but only erased types.
   */
  private void addWorkflows(Class<?> owner, Class<?> declaring) {
    if (declaring == null || declaring.getClassLoader() != owner.getClassLoader()) {
      return;
    }
    for (Method method : declaring.getMethods()) {
      if (method.getDeclaringClass() == declaring
          && method.isAnnotationPresent(Workflow.class)
          && !method.isSynthetic()) {
        method.setAccessible(true);
        String name = owner.getSimpleName() + "." + method.getName();
        owners.putIfAbsent(name, owner);
        workflows.putIfAbsent(name, method);
      }
    }
    addWorkflows(owner, declaring.getSuperclass());
    for (Class<?> parent : declaring.getInterfaces()) {
      addWorkflows(owner, parent);
    }
  }

  Method workflow(Call call) {
    Method method = workflows.get(call.className() + "." + call.method());
    if (method == null || Modifier.isStatic(method.getModifiers()) != (call.key() == null)) {
      throw new IllegalArgumentException("no such workflow: " + call);
    }
    return method;
  }

  /** The bytes that a worker would log. It refuses the arguments that a worker refuses. */
  byte[] encode(Call call, UnorderedArrays unordered) {
    Method method = workflow(call);
    Class<?> owner = owners.get(call.className() + "." + call.method());
    return refusing(() -> calls.encode(owner, method, call.key(), call.argumentsJson(), unordered));
  }

  /** The arguments of a call with a description, which a worker's own code rebuilds. */
  Object[] arguments(Call call, String description) throws InvocationTargetException {
    Class<?> owner = owners.get(call.className() + "." + call.method());
    byte[] bytes = encode(call, UnorderedArrays.NONE);
    try {
      Object[] all =
          calls.arguments(
              owner,
              workflow(call),
              bytes,
              description,
              (type, key) -> Entity.get(entityClass(type.name()), key));
      return Arrays.copyOfRange(all, call.key() == null ? 0 : 1, all.length);
    } catch (BadCall refusal) {
      throw new IllegalArgumentException(refusal.getMessage(), refusal);
    } catch (Throwable thrown) {
      throw new InvocationTargetException(thrown);
    }
  }

  String describe(Object result, int jsonLength) {
    return calls.describe(result, jsonLength);
  }

  void checkAnswer(Class<?> effect, String json) {
    var _ =
        refusing(
            () -> {
              calls.checkAnswer(effect, json);
              return json;
            });
  }

  String answerJsonIn(Class<?> effect, int status, String body) {
    try {
      return calls.answerJsonIn(effect, status, body);
    } catch (BadCall notJson) {
      return body; // The check of the answer refuses it.
    }
  }

  private static <T> T refusing(Supplier<T> check) {
    try {
      return check.get();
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
