package baton.testkit.state;

import baton.Answer;
import baton.Entity;
import baton.Run;
import baton.RunStatus;
import baton.World;
import baton.abi.values.CompiledAnswers;
import baton.steps.PendingEffect;
import baton.steps.PendingSummary;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.HiddenState;
import baton.steps.calls.StateJson;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.Consumer;

/**
 * An entity's fields as canonical text. It leaves out what the contract leaves open: the order of
 * hash tables that are not linked, the classes that stand for collections, and whether equal values
 * are one object. A cycle is written as {@code ^N}, the object N levels up.
 */
public final class StateText {
  private final Map<Object, Integer> depthOnPath = new IdentityHashMap<>();
  private final StringBuilder text = new StringBuilder();

  /** What is left to write, next on top. Objects may nest far deeper than a call stack. */
  private final Deque<Runnable> pending = new ArrayDeque<>();

  private StateText() {}

  /** For a compiled entity, which has its timer and its effects in hidden fields. */
  public static String of(Entity entity) {
    return of(
        entity,
        HiddenState.summaryOf(entity).dueMillis(),
        HiddenState.effectsOf(entity).stream().map(PendingEffect::id).toList());
  }

  /** The due time is {@link PendingSummary#NONE} for an entity with no timer. */
  public static String of(Entity entity, long dueMillis, List<String> effectIds) {
    StateText state = new StateText();
    Optional<RunStatus> status =
        entity instanceof Run<?> run
            ? Optional.of(World.statusOf(run))
            : HiddenRun.of(entity).map(HiddenRun::status);
    status.ifPresent(known -> state.pending.push(() -> state.run(known)));
    state.fields(entity);
    state.drain();
    if (dueMillis != PendingSummary.NONE && status.isEmpty()) {
      state.text.append(" wakes at ").append(dueMillis);
    }
    if (!effectIds.isEmpty()) {
      state.text.append(" awaits ").append(effectIds);
    }
    return state.text.toString();
  }

  static String ofValue(Object value) {
    StateText state = new StateText();
    state.value(value);
    state.drain();
    return state.text.toString();
  }

  private void drain() {
    while (!pending.isEmpty()) {
      pending.pop().run();
    }
  }

  /** Says where two whole states first differ, if they do. */
  public static Optional<String> difference(
      Map<String, String> expected, Map<String, String> actual) {
    if (expected.equals(actual)) {
      return Optional.empty();
    }
    Set<String> names = new TreeSet<>(expected.keySet());
    names.addAll(actual.keySet());
    return names.stream()
        .filter(name -> !expected.getOrDefault(name, "").equals(actual.getOrDefault(name, "")))
        .findFirst()
        .map(
            name ->
                "%s\n  expected %.2000s\n  but was  %.2000s"
                    .formatted(name, expected.get(name), actual.get(name)));
  }

  /** It leaves out the variables, which a thread does not show. */
  private void run(RunStatus status) {
    text.append(" is ").append(status.state().label());
    if (status.at() != null) {
      text.append(" at ").append(status.at());
      text.append(status.deadline() == null ? "" : " until " + status.deadline());
    } else if (status.result() != null) {
      text.append(" with ");
      value(status.result());
    }
  }

  private void answer(List<?> valueIfReady) {
    listed("Answer", valueIfReady, true, this::value);
  }

  private void value(Object value) {
    switch (value) {
      case null -> text.append("null");
      case String string ->
          text.append('"').append(string.replace("\\", "\\\\").replace("\"", "\\\"")).append('"');
      case Integer number -> text.append(number.intValue());
      case Entity entity -> text.append('&').append(entity);
      case Enum<?> constant ->
          text.append(constant.getDeclaringClass().getSimpleName())
              .append('.')
              .append(constant.name());
      case Object bare when bare.getClass() == Object.class -> text.append("object");
      case Lock _, ReadWriteLock _ -> text.append("lock");
      case Object logger
          when logger
              .getClass()
              .getName()
              .matches("(java|jdk|sun|org\\.slf4j|baton)\\..*Logger\\w*") ->
          text.append("logger");
      case Number number when Fields.isJdk(number) ->
          text.append(number).append(':').append(number.getClass().getSimpleName());
      default -> {
        Integer depth = depthOnPath.putIfAbsent(value, depthOnPath.size());
        if (depth == null) {
          pending.push(() -> depthOnPath.remove(value));
          composite(value);
        } else {
          text.append('^').append(depthOnPath.size() - depth);
        }
      }
    }
  }

  private void composite(Object value) {
    Class<?> type = value.getClass();
    if (type.isArray()) {
      listed("array", Fields.elements(value), true, this::value);
    } else if (type.isSynthetic() || type.isHidden()) {
      text.append("lambda");
    } else if (Fields.isApplication(type)) {
      text.append(type.getName());
      if (Fields.keepsElementsInTheJdk(value)) {
        pending.push(() -> library(value));
      }
      fields(value);
    } else {
      library(value);
    }
  }

  private void library(Object value) {
    switch (value) {
      case Object compiled when Fields.tableOfConcurrent(compiled) instanceof Object table ->
          library(table);
      case Answer<?> answer ->
          answer(answer.isReady() ? Collections.singletonList(answer.get()) : List.of());
      case Object compiled when CompiledAnswers.isAnswer(compiled) ->
          answer(
              CompiledAnswers.isReady(compiled)
                  ? Collections.singletonList(CompiledAnswers.valueOf(compiled))
                  : List.of());
      case Optional<?> optional ->
          listed("Optional", optional.stream().toList(), true, this::value);
      case Set<?> set ->
          listed(
              "set",
              set,
              set instanceof SortedSet || descendsFrom(set.getClass(), "LinkedHashSet"),
              this::value);
      case Queue<?> queue when descendsFrom(queue.getClass(), "PriorityQueue") ->
          listed("queue", queue, false, this::value);
      case Collection<?> view when StateJson.isStale(view) -> text.append("stale view");
      case Collection<?> sequence -> listed("", sequence, true, this::value);
      case Map<?, ?> map ->
          listed(
              "map",
              map.entrySet(),
              map instanceof SortedMap || descendsFrom(map.getClass(), "LinkedHashMap"),
              this::entry);
      case Map.Entry<?, ?> entry -> entry(entry);
      case Comparator<?> _ -> text.append("lambda");
      case AtomicReference<?> reference -> value(reference.get());
      case Object compiled when compiled.getClass().getSimpleName().equals("AtomicReference") ->
          value(Fields.readNamed("value", compiled.getClass(), compiled));
      default -> text.append('<').append(value).append('>');
    }
  }

  private void fields(Object owner) {
    List<Field> fields =
        Fields.of(owner.getClass()).stream().filter(field -> !field.isSynthetic()).toList();
    text.append('{');
    pending.push(() -> text.append('}'));
    for (Field field : fields.reversed()) {
      pending.push(() -> value(Fields.read(field, owner)));
      pending.push(
          () ->
              text.append(field == fields.getFirst() ? "" : ", ")
                  .append(field.getName())
                  .append('='));
    }
  }

  private void entry(Map.Entry<?, ?> entry) {
    pending.push(() -> value(entry.getValue()));
    pending.push(() -> text.append(": "));
    value(entry.getKey());
  }

  private <E> void listed(String kind, Collection<E> elements, boolean ordered, Consumer<E> write) {
    List<String> texts = new ArrayList<>(elements.size());
    int start = text.length();
    pending.push(
        () -> text.append(kind).append(ordered ? texts : texts.stream().sorted().toList()));
    Runnable cutOut =
        () -> {
          texts.add(text.substring(start));
          text.setLength(start);
        };
    for (E element : new ArrayList<>(elements).reversed()) {
      pending.push(cutOut);
      pending.push(() -> write.accept(element));
    }
  }

  /** The JDK's class and its stand-in share a simple name. */
  private static boolean descendsFrom(Class<?> type, String simpleName) {
    return type != null
        && (type.getSimpleName().equals(simpleName)
            || descendsFrom(type.getSuperclass(), simpleName));
  }
}
