package baton.abi;

/**
 * The compiler replaces some of the JDK's classes with Baton's. Messages and {@code Class.getName}
 * must still give the names that the developer wrote, and this finds them.
 */
public final class JdkNames {
  /** The package of the classes that the compiler copies into an application in the JDK's place. */
  private static final String SUBSTITUTES = "baton.library.";

  private JdkNames() {}

  public static boolean isSubstitute(Class<?> type) {
    return type.getName().startsWith(SUBSTITUTES);
  }

  /** Whether the JDK would print the class by another name than the application knows. */
  public static boolean isStandIn(Class<?> type) {
    return !nameForPeople(type).equals(type.getName());
  }

  /** For Baton's own messages, which may name any class. */
  public static String nameForPeople(Class<?> type) {
    return asInTheJdk(type.getName());
  }

  /** A stand-in goes by the name of the class that it stands in for. */
  public static String asInTheJdk(String name) {
    return name.replace(SUBSTITUTES + "Atomic", "java.util.concurrent.atomic.Atomic")
        .replace(SUBSTITUTES + "Reentrant", "java.util.concurrent.locks.Reentrant")
        .replace(SUBSTITUTES + "Synchronized", "java.util.Collections$Synchronized")
        .replace(SUBSTITUTES + "UnseededRandom", "java.util.Random")
        .replace(SUBSTITUTES + "CompiledRun", "baton.Run")
        .replace(SUBSTITUTES + "StoredAnswer", "baton.Answer")
        .replace(SUBSTITUTES + "Co", "java.util.concurrent.Co")
        .replace("baton.abi.util.StringBuilder", "java.lang.StringBuilder")
        .replace("baton.abi.util.", "java.util.");
  }

  /** Whether it is one of the JDK's lambdas, or an array of them: its name then has an address. */
  public static boolean isLambda(Class<?> type) {
    return type.isArray() ? isLambda(type.componentType()) : type.isHidden();
  }
}
