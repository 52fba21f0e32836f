package baton.review.upgrade;

import baton.abi.CompiledWait;
import baton.abi.codec.StoredClasses;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.RunVersions;
import baton.steps.calls.WaitName;
import java.util.Optional;
import java.util.stream.Stream;

/** What a review knows of the classes that are stored at waits. */
public final class StoredWaits {
  private StoredWaits() {}

  static boolean isWait(Class<?> type) {
    return type.isAnnotationPresent(CompiledWait.class);
  }

  /**
   * Whether it is a wait, the abstract class that declares a wait's variables, or another class of
   * one version of a {@code run()}. No deploy changes those: {@link KeptRuns} keeps or ends them.
   */
  static boolean isOfWaitingCode(Class<?> type) {
    return isWait(type)
        || RunVersions.isMarked(type.getName())
        || (type.getSuperclass() != null
            && type.getSuperclass().getName().equals(HiddenRun.WAIT_CLASS));
  }

  static WaitName nameOf(Class<?> wait) {
    return WaitName.ofClass(wait.getName()).orElseThrow();
  }

  /**
   * The sentences that end a refusal because of the runs at a wait.
   *
   * @param variables as the parameters of a method, or null if no move can be offered
   */
  public static String waysOut(WaitName wait, int moveNumber, String variables) {
    String move =
        """
         Or move the runs to a wait of the new code, by completing this in %s, or the same in Kotlin:
          @Migration(value = %d, from = "%s", to = "%3$s")
          private void moveFrom%s(%s) {
            throw new UnsupportedOperationException("Assign each value to a field, or return a record of the new wait's variables");
          }
        """
            .formatted(
                wait.run(),
                moveNumber,
                wait.name(),
                WaitName.classSuffixOf(wait.name(), RunVersions.UNMARKED)
                    .substring("$Wait".length()),
                variables);
    return "%s To cancel them by force, deploy with --drop-wait %s."
        .formatted(variables == null ? "" : move, wait);
  }

  /** Such as {@code the variable hold at Reservation.card}. */
  static String describe(Class<?> wait, String fieldName) {
    return fieldName.equals(CompiledWait.ANSWER_FIELD)
        ? "the answer at " + nameOf(wait)
        : "the variable %s at %s".formatted(HiddenRun.nameOfVariable(fieldName), nameOf(wait));
  }

  /**
   * Empty if the runs at this stored wait find their variables as their code expects. The same code
   * stores the same variables, unless another compiler has lowered it. A variable's type may also
   * be one that the run's class gives to a superclass.
   */
  static Optional<String> obstacleAt(Class<?> wait, ClassMapping mapping) {
    if (!(mapping.successor(wait) instanceof Class<?> successor && isWait(successor))) {
      return Optional.empty();
    }
    WaitName name = nameOf(wait);
    boolean fits =
        StoredClasses.fieldsOf(wait)
                .keySet()
                .containsAll(StoredClasses.fieldsOf(successor).keySet())
            && mapping.old().classes().stream()
                .filter(type -> HiddenRun.isRun(type) && type.getSimpleName().equals(name.run()))
                .allMatch(run -> keepsTypeArguments(run, mapping));
    return fits
        ? Optional.empty()
        : Optional.of(
            "The variables that are stored at the wait %s no longer fit its code. Keep the types that %s gives its superclasses. To cancel those runs by force, deploy with --drop-wait %1$s."
                .formatted(name, name.run()));
  }

  private static boolean keepsTypeArguments(Class<?> run, ClassMapping mapping) {
    Class<?> successor = mapping.successor(run);
    return successor == null
        || Stream.<Class<?>>iterate(
                run.getSuperclass(),
                each -> HiddenRun.isRun(each.getSuperclass()),
                Class::getSuperclass)
            .filter(
                each ->
                    mapping.successor(each) instanceof Class<?> now
                        && now.isAssignableFrom(successor))
            .allMatch(
                each ->
                    mapping.fits(
                        DeclaredType.inside(run).as(each),
                        DeclaredType.inside(successor).as(mapping.successor(each))));
  }
}
