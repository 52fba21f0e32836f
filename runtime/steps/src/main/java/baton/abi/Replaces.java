package baton.abi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * This static method replaces the one with its name and parameters in that JDK class. To replace an
 * instance method, it takes the receiver first.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Replaces {
  Class<?> value();

  /** The JDK method's name, if this one must have another. */
  String name() default "";
}
