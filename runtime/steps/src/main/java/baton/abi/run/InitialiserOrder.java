package baton.abi.run;

import baton.abi.codec.StaticsDigest;
import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs a jar's static initialisers in an order that the compiler chooses, so that it can see
 * whether the statics depend on the order. No worker uses it.
 */
public final class InitialiserOrder {
  /**
   * Classes go by their binary names.
   *
   * @param ended the classes whose initialisers ran to their ends, in that order
   * @param groups each has a class that was asked for, and the others that this started, if any
   * @param statics a digest of each, by its class and name; empty if an initialiser failed
   */
  public record Run(
      List<String> ended, List<Set<String>> groups, Map<String, ByteBuffer> statics) {}

  private static final ScopedValue<InitialiserOrder> CURRENT = ScopedValue.newInstance();

  private final List<String> first;
  private final Run run = new Run(new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
  private final Deque<Class<?>> running = new ArrayDeque<>();
  private final List<Class<?>> begun = new ArrayList<>();
  private boolean hasFailed;

  private InitialiserOrder(List<String> first) {
    this.first = first;
  }

  /** Initialises those classes, and then the rest as a worker would. */
  public static Run startingWith(List<String> first, byte[] jar) {
    InitialiserOrder order = new InitialiserOrder(first);
    try {
      ScopedValue.where(CURRENT, order).call(() -> CompiledProgram.load(jar, false));
    } catch (IllegalArgumentException cannotBeLoaded) {
      if (!order.hasFailed) {
        throw cannotBeLoaded;
      }
    }
    return order.run;
  }

  static void runIfAsked(List<String> names, Function<String, Class<?>> initialiser) {
    if (CURRENT.isBound()) {
      CURRENT.get().initialise(names, initialiser);
    }
  }

  static void begin(Class<?> type) {
    if (CURRENT.isBound()) {
      CURRENT.get().running.push(type);
      CURRENT.get().begun.add(type);
    }
  }

  static void end() {
    if (CURRENT.isBound()) {
      CURRENT.get().run.ended.add(CURRENT.get().running.pop().getName());
    }
  }

  private void initialise(List<String> names, Function<String, Class<?>> initialiser) {
    for (String name : Stream.concat(first.stream(), names.stream()).toList()) {
      int before = begun.size();
      try {
        var _ = initialiser.apply(name);
      } catch (IllegalArgumentException failure) {
        hasFailed = true;
        running.clear();
      }
      Set<String> group = new LinkedHashSet<>(List.of(name));
      begun.subList(before, begun.size()).forEach(type -> group.add(type.getName()));
      if (group.size() > 1) {
        run.groups.add(group);
      }
    }
    StaticsDigest digest = StaticsDigest.acrossLoads();
    for (Class<?> type : hasFailed ? List.<Class<?>>of() : begun) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) && StoredClasses.isVisible(field)) {
          run.statics.put(type.getName() + "." + field.getName(), digest.of(field));
        }
      }
    }
  }
}
