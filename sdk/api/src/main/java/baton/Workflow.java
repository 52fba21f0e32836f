package baton;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Lets clients call a public static method or a public entity method, as one transaction. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Workflow {
  /**
   * Whether it changes nothing, and uses neither {@link Request#id} nor {@link Request#random}. A
   * call of it is then not logged and stores no reply, and still sees everything that was
   * acknowledged before it was sent.
   */
  boolean readOnly() default false;

  /**
   * Whether signed-in users may call it. They choose its target and its arguments, so it must check
   * those against {@link Request#caller}.
   */
  boolean signedIn() default false;
}
