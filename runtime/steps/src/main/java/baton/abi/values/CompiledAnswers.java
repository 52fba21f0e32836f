package baton.abi.values;

import baton.abi.codec.StoredClasses;

/** Reads the compiled form of {@link baton.Answer}, of which each application has its own copy. */
public final class CompiledAnswers {
  public static final String CLASS_NAME = "baton.library.StoredAnswer";

  private CompiledAnswers() {}

  public static boolean isAnswer(Object value) {
    return value.getClass().getName().equals(CLASS_NAME);
  }

  public static boolean isReady(Object answer) {
    return (boolean) read(answer, "isReady");
  }

  public static Object valueOf(Object answer) {
    return read(answer, "value");
  }

  private static Object read(Object answer, String field) {
    return StoredClasses.read(StoredClasses.fieldsOf(answer.getClass()).get(field), answer);
  }
}
