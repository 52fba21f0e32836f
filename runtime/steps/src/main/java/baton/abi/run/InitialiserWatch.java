package baton.abi.run;

import baton.abi.JdkNames;
import baton.abi.codec.CodecTable;
import baton.abi.codec.FunctionCaptures;
import baton.abi.codec.StaticContents;
import baton.abi.codec.StaticsDigest;
import baton.abi.codec.StoredClasses;
import baton.abi.values.Context;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds out which static initialiser changes which static, so that the compiler can refuse one that
 * changes another class's. Each initialiser reports when it begins and ends. Whatever differs
 * between two such moments was changed by the one that ran in between. Only the compiler watches,
 * once. On a worker the calls do nothing.
 */
public final class InitialiserWatch {
  /** One class's initialiser changed a static of another, or what it holds. Names are binary. */
  public record Change(String writer, String owner, String field, boolean isDuringOwners) {}

  /** A static, or an enum constant's field, holds something of that class, which is not tracked. */
  public record Mutable(String owner, String field, String className) {}

  /** The class is the innermost whose initialiser was running. */
  public record Failure(String className, Throwable thrown) {}

  /** If anything failed, the rest is incomplete. */
  public record Report(List<Failure> failures, Set<Change> changes, List<Mutable> mutables) {}

  private static final ScopedValue<InitialiserWatch> CURRENT = ScopedValue.newInstance();

  private final StaticsDigest digest = StaticsDigest.withinOneLoad();
  private final Deque<Class<?>> running = new ArrayDeque<>();
  private final Map<Field, ByteBuffer> digests = new LinkedHashMap<>();
  private final Set<Change> changes = new LinkedHashSet<>();

  private final List<Failure> failures = new ArrayList<>();

  private InitialiserWatch() {}

  /** Loads the jar. */
  public static Report watch(byte[] jar) {
    InitialiserWatch watch = new InitialiserWatch();
    return FunctionCaptures.recording(
        () -> ScopedValue.where(CURRENT, watch).call(() -> watch.load(jar)));
  }

  private Report load(byte[] jar) {
    try {
      return new Report(failures, changes, mutables(CompiledProgram.load(jar, false).codecs()));
    } catch (IllegalArgumentException cannotBeLoaded) {
      if (failures.isEmpty()) {
        throw cannotBeLoaded;
      }
      return new Report(failures, Set.of(), List.of());
    }
  }

  /**
   * A worker stops at the first class that fails. The compiler goes on, to find them all at once.
   */
  static List<Class<?>> initialise(List<String> names, Function<String, Class<?>> initialiser) {
    InitialiserOrder.runIfAsked(names, initialiser);
    List<Class<?>> classes = new ArrayList<>();
    for (String name : names) {
      try {
        classes.add(initialiser.apply(name));
      } catch (IllegalArgumentException failure) {
        if (!CURRENT.isBound()) {
          throw failure;
        }
        CURRENT.get().failed(name, failure.getCause());
      }
    }
    if (classes.size() < names.size()) {
      throw new IllegalArgumentException("A static initialiser has failed.");
    }
    return classes;
  }

  private void failed(String name, Throwable thrown) {
    Throwable reason =
        Objects.requireNonNullElse(
            Context.current().meter.pending(),
            thrown instanceof ExceptionInInitializerError ? thrown.getCause() : thrown);
    failures.add(new Failure(running.isEmpty() ? name : running.peek().getName(), reason));
    digests.keySet().removeIf(field -> running.contains(field.getDeclaringClass()));
    running.clear();
  }

  private List<Mutable> mutables(CodecTable codecs) {
    List<Mutable> mutables = new ArrayList<>();
    for (Field field : digests.keySet()) {
      Object value = StoredClasses.read(field, null);
      boolean isEnum = field.isEnumConstant();
      for (Field holder :
          isEnum ? StoredClasses.fieldsOf(value.getClass()).values() : List.of(field)) {
        Object held = isEnum ? StoredClasses.read(holder, value) : value;
        if (StaticContents.mutableIn(held, codecs) instanceof Class<?> type) {
          String owner = holder.getDeclaringClass().getName();
          mutables.add(new Mutable(owner, holder.getName(), JdkNames.nameForPeople(type)));
        }
      }
    }
    return mutables;
  }

  public static void begin(Class<?> type) {
    InitialiserOrder.begin(type);
    if (CURRENT.isBound()) {
      CURRENT.get().compare();
      CURRENT.get().add(type);
    }
  }

  public static void end() {
    InitialiserOrder.end();
    if (CURRENT.isBound()) {
      CURRENT.get().compare();
      CURRENT.get().running.pop();
    }
  }

  /** Follows a read of a static whose object changes as it is used, which no digest can show. */
  public static void use(String owner, String field) {
    if (CURRENT.isBound()) {
      CURRENT.get().note(owner, field);
    }
  }

  private void add(Class<?> type) {
    running.push(type);
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) && StoredClasses.isVisible(field)) {
        digests.put(field, digest.of(field));
      }
    }
  }

  private void compare() {
    if (running.isEmpty()) {
      return;
    }
    for (Map.Entry<Field, ByteBuffer> entry : digests.entrySet()) {
      Field field = entry.getKey();
      ByteBuffer now = digest.of(field);
      if (!now.equals(entry.setValue(now))) {
        note(field.getDeclaringClass().getName(), field.getName());
      }
    }
  }

  private void note(String owner, String field) {
    if (running.peek() instanceof Class<?> writer && !writer.getName().equals(owner)) {
      changes.add(
          new Change(
              writer.getName(),
              owner,
              field,
              running.stream().anyMatch(type -> type.getName().equals(owner))));
    }
  }
}
