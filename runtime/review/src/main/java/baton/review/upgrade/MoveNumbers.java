package baton.review.upgrade;

import baton.Migration;
import baton.abi.codec.TypeDictionary;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.RunVersions;
import baton.steps.calls.WaitName;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.Attributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A migration moves only the runs in code that was first deployed before its number. So a new one
 * needs a number that its class has never had, or it would pass over some runs unseen.
 */
public final class MoveNumbers {
  private record Move(int number, String from) {}

  private MoveNumbers() {}

  public static List<String> obstacles(Version present, Version next) {
    Map<String, List<Move>> running = movesByRun(present);
    TypeDictionary deployed = present.codecs().dictionary();
    List<String> obstacles = new ArrayList<>();
    movesByRun(next)
        .forEach(
            (run, moves) -> {
              for (Move move : moves) {
                if (!running.getOrDefault(run, List.of()).contains(move)
                    && move.number() <= highestNumberOf(run, deployed)) {
                  obstacles.add(
                      "The migration of %s from \"%s\" is new, but the number %d has been passed already, so it would not move the runs that began since. Give it the number %d only if it is right for every run that waits there, even one that it moved before a rollback, or delete it."
                          .formatted(
                              run, move.from(), move.number(), highestNumberOf(run, deployed) + 1));
                }
              }
            });
    return obstacles;
  }

  /** The lowest number that a new migration of those runs can have. */
  public static int nextNumberOf(String run, TypeDictionary deployed) {
    return Math.max(1, highestNumberOf(run, deployed)) + 1;
  }

  private static int highestNumberOf(String run, TypeDictionary deployed) {
    return deployed.classNames().stream()
        .flatMap(name -> WaitName.ofClass(name).stream())
        .filter(wait -> wait.run().equals(run))
        .mapToInt(wait -> RunVersions.migrationIn(wait.version()))
        .max()
        .orElse(0);
  }

  /** Only the class files that a jar was compiled from have the annotations of methods. */
  private static Map<String, List<Move>> movesByRun(Version version) {
    Predicate<Class<?>> isOwnRun = type -> HiddenRun.isRun(type.getSuperclass());
    Map<String, List<Move>> moves = new TreeMap<>();
    for (Class<?> run : version.codecs().classes().stream().filter(isOwnRun).toList()) {
      moves.put(
          run.getSimpleName(),
          Stream.<Class<?>>iterate(run, isOwnRun, Class::getSuperclass)
              .flatMap(type -> version.kotlin().classModelOf(type).methods().stream())
              .flatMap(
                  method -> method.findAttributes(Attributes.runtimeVisibleAnnotations()).stream())
              .flatMap(attribute -> attribute.annotations().stream())
              .filter(mark -> mark.className().equalsString(Migration.class.descriptorString()))
              .flatMap(MoveNumbers::moveOf)
              .distinct()
              .toList());
    }
    return moves;
  }

  /** Empty for a migration of fields. */
  private static Stream<Move> moveOf(Annotation mark) {
    Map<String, AnnotationValue> elements = new TreeMap<>();
    mark.elements().forEach(each -> elements.put(each.name().stringValue(), each.value()));
    return elements.get("value") instanceof AnnotationValue.OfInt number
            && elements.get("from") instanceof AnnotationValue.OfString from
        ? Stream.of(new Move(number.intValue(), from.stringValue()))
        : Stream.empty();
  }
}
