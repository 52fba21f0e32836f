package baton.steps.calls;

import baton.Entity;
import baton.RunStatus;
import baton.RunStatus.State;
import baton.abi.CompiledWait;
import baton.abi.codec.StoredClasses;
import baton.abi.values.CompiledAnswers;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Reads a compiled run, from the fields of the compiler's {@code CompiledRun}. Its methods would
 * need a request.
 */
public final class HiddenRun {
  /** The names that the compiler's classes have in an application. */
  public static final String RUN_CLASS = "baton.library.CompiledRun";

  public static final String WAIT_CLASS = "baton.library.StoredWait";

  public static final String RESULT_FIELD = HiddenMembers.RUN_FIELD_PREFIX + "Result";

  private final Entity run;
  private final Object wait;

  private HiddenRun(Entity run) {
    this.run = run;
    wait = read("Wait");
  }

  /** Empty unless the entity is a compiled run. */
  public static Optional<HiddenRun> of(Entity entity) {
    return isRun(entity.getClass()) ? Optional.of(new HiddenRun(entity)) : Optional.empty();
  }

  public static boolean isRun(Class<?> type) {
    return type != null && (type.getName().equals(RUN_CLASS) || isRun(type.getSuperclass()));
  }

  /**
   * Whether the field is Baton's own place for answers. Its type would fit anything, but whatever
   * can reach an answer names the answer's type.
   */
  public static boolean holdsAnswers(Field field) {
    return field.getName().equals(HiddenMembers.RUN_FIELD_PREFIX + "Asked")
        || field.getDeclaringClass().getName().equals(CompiledAnswers.CLASS_NAME);
  }

  /** A variable of {@code run()} goes by its name, and any other by its method and its name. */
  public static String nameOfVariable(String fieldName) {
    return fieldName.equals(CompiledWait.ANSWER_FIELD)
        ? "$answer"
        : fieldName
            .replaceFirst("^run" + CompiledWait.SEPARATOR, "")
            .replace(CompiledWait.SEPARATOR, ".");
  }

  public RunStatus status() {
    if (wait == null) {
      return new RunStatus(State.values()[(byte) read("Phase")], null, null, read("Result"));
    } else if (!(wait.getClass().getAnnotation(CompiledWait.class) instanceof CompiledWait at)) {
      return new RunStatus(State.CANCELLED, null, null, null);
    } else {
      long timer = (long) read("Deadline");
      Instant deadline = timer == 0 ? null : Instant.ofEpochMilli(timer - 1);
      return new RunStatus(State.WAITING, at.name(), deadline, null);
    }
  }

  /** The earlier version of {@code run()} in which it waits, if any. */
  public Optional<String> keptVersion() {
    return mark()
        .filter(CompiledWait::isKept)
        .map(_ -> RunVersions.display(RunVersions.of(wait.getClass().getName())));
  }

  /** Whether it is the class of a wait from which a migration takes each run. */
  public static boolean isMovedWait(Class<?> type) {
    return type.getAnnotation(CompiledWait.class) instanceof CompiledWait wait && wait.isMoved();
  }

  public boolean awaitsMove() {
    return wait != null && isMovedWait(wait.getClass());
  }

  /** Runs that migration, in the current execution. */
  public void move() throws InvocationTargetException {
    try {
      Method move =
          Class.forName(RUN_CLASS, false, run.getClass().getClassLoader())
              .getDeclaredMethod("batonMove$body");
      move.setAccessible(true);
      move.invoke(run);
    } catch (ClassNotFoundException | NoSuchMethodException | IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private Optional<CompiledWait> mark() {
    return Optional.ofNullable(wait).map(each -> each.getClass().getAnnotation(CompiledWait.class));
  }

  /** Whether a deploy has dropped its wait, and no wake has yet begun its {@code keepFor()}. */
  public boolean isAtADroppedWait() {
    return wait != null && !wait.getClass().isAnnotationPresent(CompiledWait.class);
  }

  /** How many waits a wake has ended. */
  public int resumptions() {
    return (int) read("Resumptions");
  }

  /** The fields of {@link #variableHolder}, by the names of their variables. */
  SortedMap<String, Field> variables() {
    SortedMap<String, Field> variables = new TreeMap<>();
    for (Map.Entry<String, Field> field :
        StoredClasses.fieldsOf(wait == null ? null : wait.getClass()).entrySet()) {
      variables.put(nameOfVariable(field.getKey()), field.getValue());
    }
    return variables;
  }

  Object variableHolder() {
    return wait;
  }

  private Object read(String name) {
    return HiddenState.read(run, HiddenMembers.RUN_FIELD_PREFIX + name);
  }
}
