package baton.abi.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Put by the compiler on a class that has a migration to its present version. The {@link #METHOD}
 * runs that on the object.
 *
 * <p>A migration that is a method finds the fields that both versions have as they were stored. One
 * that is a constructor finds a blank object, and nothing is put back afterwards. So no write ever
 * gives way to another.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface CompiledMigration {
  String METHOD = "baton$migrate";

  String CONSTRUCTOR = "<init>";

  /** The name of the method that its author wrote, or {@link #CONSTRUCTOR}. */
  String source();

  /** The old field that each parameter takes. It is empty for a key, and for one that gets null. */
  String[] parameters();

  /** The fields of the class that a method assigns on every path, before it may read them. */
  String[] assigned();

  /** The superclasses that have a migration which this one does not call. */
  String[] skipped();
}
