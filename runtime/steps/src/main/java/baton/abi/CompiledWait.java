package baton.abi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the class whose objects are stored for one wait of one concrete class of runs. Its fields
 * are the variables that live across the wait.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface CompiledWait {
  /** In a field's name, this stands between a variable's method and its name. */
  String SEPARATOR = ":";

  /** The field for the answer that is awaited, which need have no name in the source. */
  String ANSWER_FIELD = "answer";

  String name();

  /** Whether it is in an earlier version of {@code run()}, which a deploy has kept. */
  boolean isKept() default false;

  /** Whether a migration moves its runs to the present code before anything else uses them. */
  boolean isMoved() default false;
}
