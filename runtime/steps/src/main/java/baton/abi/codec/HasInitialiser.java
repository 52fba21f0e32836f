package baton.abi.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Put by the compiler on each instance field that has an initialiser. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface HasInitialiser {
  /**
   * A static method of the field's class that returns the initial value. Empty if the field is
   * {@link Constructed}.
   */
  String method() default "";
}
