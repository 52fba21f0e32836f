package baton.steps.bytes;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number under which Protocol Buffers holds a record's component, a member of a sealed
 * interface, or an enum's constant. Names and order may change, but a released number keeps its
 * type and its meaning, and is never used again.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  /** From one up. */
  int value();

  /**
   * The first cluster version that understands it. Earlier versions refuse a record that holds it,
   * so it must stay zero, empty or unused until the cluster's version has risen that far. Leave
   * this out only for a hint, which an older worker may ignore, and drop when it writes the record
   * again.
   */
  int since() default 0;
}
