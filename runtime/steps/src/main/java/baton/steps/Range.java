package baton.steps;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The values that an operator may give a numeric setting or limit. Both ends are included. */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface Range {
  long min();

  long max() default Integer.MAX_VALUE;

  /** As {@link #max}: the setting counts bytes, and may be as large as the worker's heap. */
  long HEAP = Long.MAX_VALUE;
}
