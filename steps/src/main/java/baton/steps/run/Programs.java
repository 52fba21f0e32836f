package baton.steps.run;

import baton.steps.Program;
import baton.steps.codec.Captures;
import baton.steps.jar.JarLoader;
import baton.steps.jar.ProgramIndex;

/** Loads what the compiler wrote. */
public final class Programs {
  private Programs() {}

  /**
   * Runs the application's static initialisers too, so that no request has to.
   *
   * @throws IllegalArgumentException if it is not a compiled application, or cannot be initialised
   */
  public static Program load(byte[] jar) {
    return Captures.recording(() -> new CompiledProgram(new JarLoader(jar), false));
  }

  /**
   * For development: aborts also have a "trace" of the application's own lines. It is slower, and
   * the lines can depend on placement, so a cluster should not use it.
   */
  public static Program loadTracing(byte[] jar) {
    return Captures.recording(() -> new CompiledProgram(new JarLoader(jar), true));
  }

  /**
   * Whether the jar is the compiler's output, and not an application that is yet to be compiled.
   */
  public static boolean isCompiled(byte[] jar) {
    return new JarLoader(jar).entry(ProgramIndex.RESOURCE) != null;
  }
}
