package baton.abi.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Put by the compiler on a class that has a constructor for its present version. The {@link
 * #METHOD} is that constructor, as a method that runs on a blank object.
 *
 * <p>It has two parts. The <em>shared</em> part is what new objects run too: the initialisers, and
 * the constructors that it calls. The <em>body</em> is the rest. The fields that both versions have
 * get their stored values between the two.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface CompiledMigration {
  String METHOD = "baton$migrate";

  /** The old field that each parameter takes. It is empty for a key, and for one that gets null. */
  String[] parameters();

  /**
   * The fields among the parameters to which the shared part plainly passes a value, which stays.
   */
  String[] passed();

  /** The other fields that the shared part may change by what the migration passes. */
  String[] unclear();

  /** The mutable fields that the shared part reads. It must not change the stored values. */
  String[] withheld();

  /**
   * Each is a field, a space, and another field, from whose value in a new object the first is
   * computed.
   */
  String[] derived();

  /** The mutable fields among the parameters that the body reads, and never assigns. */
  String[] readInBody();

  /** The fields of other classes that it may read. Each is a class, a space, and a field. */
  String[] readOfOthers();

  /** Whether it may do more with a collection than copy it. */
  boolean searches();

  /** Why no deploy may run it. Each ends a sentence that begins with the migration. */
  String[] problems();
}
