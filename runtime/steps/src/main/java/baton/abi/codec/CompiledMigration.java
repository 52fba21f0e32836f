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

  /** The fields among the parameters that the shared part assigns, and that keep what it gives. */
  String[] passed();

  /** The mutable fields that the shared part reads. It must not change the stored values. */
  String[] withheld();

  /** Each is a field and a withheld one, with a space between, from which the first is computed. */
  String[] derived();

  /** The mutable fields among the parameters that the body reads, and never assigns. */
  String[] readInBody();

  /**
   * Whether it extends one of the JDK's collections, and the shared part calls the object's
   * methods.
   */
  boolean mayChangeContents();
}
