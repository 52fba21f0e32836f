package baton.review.upgrade;

import java.util.List;
import java.util.ServiceLoader;
import java.util.SortedMap;

/**
 * Compiles the code that waiting runs keep into the next version's jar. The compiler provides it as
 * a service, so that a review need not know the compiler.
 */
public interface RunLinker {
  /**
   * @param jar null if there are obstacles
   * @param obstacles why kept code does not fit the next version, each with the ways forward
   */
  record Linked(byte[] jar, List<String> obstacles) {}

  /**
   * @param storedClasses the binary names of the present jar's classes whose code is to be kept:
   *     those of waits, and of the lambdas and anonymous classes in the code that waits. With each
   *     is the number of the last migration that is not for it.
   * @param changes those that the next version brings
   */
  Linked link(
      byte[] presentJar,
      byte[] nextJar,
      SortedMap<String, Integer> storedClasses,
      List<MeaningChange> changes,
      AcceptedLosses consent);

  /** The obstacles that {@link #link} would meet before it compiles, if no flag were given. */
  List<String> obstaclesTo(
      byte[] presentJar, byte[] nextJar, SortedMap<String, Integer> storedClasses);

  static RunLinker find() {
    return ServiceLoader.load(RunLinker.class, RunLinker.class.getClassLoader())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("Baton's compiler is not on the class path."));
  }
}
