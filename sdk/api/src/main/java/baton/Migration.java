package baton;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says how what earlier versions stored becomes what this version needs.
 *
 * <ul>
 *   <li>On a <b>void method</b>, it changes each stored object of the class. The parameters are
 *       fields of the old object, by name. The fields that both versions have keep their values
 *       until the method changes them, and no constructor runs.
 *   <li>On a <b>constructor</b>, as a record needs, it makes each stored object anew from such
 *       parameters, exactly as {@code new} would. Nothing else of the old object is kept.
 *   <li>On an <b>enum</b>, it says that nothing stored depends on the old numbers or names of its
 *       constants, or that other migrations deal with it.
 *   <li>On a <b>method of a run that names waits</b>, it moves the runs that wait at {@link #from}
 *       in earlier code to the wait {@link #to} of this version.
 * </ul>
 *
 * <p>A migration uses no other entity, no effect and no {@link Request}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.CONSTRUCTOR, ElementType.METHOD, ElementType.TYPE})
public @interface Migration {
  /**
   * The version of the class that this migration leads to. A class without migrations has version
   * 1, and each new migration has a higher number than the class's earlier ones.
   */
  int value();

  String from() default "";

  String to() default "";
}
