package baton.abi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The compiler puts this on a field or a workflow that has one of Kotlin's unsigned numbers, or an
 * array of them. The JVM knows those only as the signed type of the same size.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.METHOD})
public @interface Unsigned {
  /** Stands for a field's value, or a workflow's result. */
  int VALUE = -1;

  /** {@link #VALUE}, and the indexes of parameters. */
  int[] value();
}
