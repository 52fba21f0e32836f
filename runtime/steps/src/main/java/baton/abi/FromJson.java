package baton.abi;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * The compiler's marks on the members by which an argument of a plain class may be made from JSON.
 * They must be marks, since later stages open up private and final fields.
 *
 * <p>This one itself is on each class that declares a workflow. A jar without it was compiled by
 * 0.2.0, and has none of the others.
 */
@Retention(RetentionPolicy.RUNTIME)
public @interface FromJson {
  /** The static method in which Kotlin runs the {@code init} blocks of a value class. */
  String VALUE_CONSTRUCTOR = "constructor-impl";

  /** A constructor or static factory, and the field that each of its parameters stands for. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Makes {
    String[] value();

    /** The parameters that have one of Kotlin's default values. */
    String[] optional() default {};

    /** The fields that were matched only by their types, and so must be checked afterwards. */
    String[] guessed() default {};

    /** The parameters that are value classes in Kotlin. */
    Unboxed[] unboxed() default {};
  }

  /** The constructor of that value class must take this parameter first. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Unboxed {
    int parameter();

    boolean isNullable();

    String className();
  }

  /** A class whose makers have been chosen, even if none was found. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Examined {}

  /** The constructor of a value class that an {@link Unboxed} names. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Checks {}

  /** Kotlin's constructor that fills in the defaults, for the one that makes these fields. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface FillsDefaults {
    String[] value();
  }

  /**
   * The setter of that field, or the field itself if other classes may assign it, or it is a cache
   * that its own class assigns.
   */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Sets {
    String value();
  }

  /**
   * A static method that the compiler has added. It takes an object or its builder, and perhaps a
   * value for that field, and calls one of their methods.
   */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Bridge {
    /** These return the object or the builder to go on with. An adder takes one element. */
    int SETS = 0;

    int ADDS = 1;
    int BUILDER_SETS = 2;
    int BUILDER_ADDS = 3;

    /** It returns the field's collection. */
    int EXPOSES = 4;

    /** It turns the builder, which the class's one maker gives, into the object. */
    int BUILDS = 5;

    int role();

    String field();
  }

  /** A final field that other classes can see. If it is a collection, they can fill it. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Exposed {}
}
