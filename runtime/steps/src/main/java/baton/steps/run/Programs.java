package baton.steps.run;

import baton.abi.jar.JarLoader;
import baton.abi.jar.ProgramIndex;
import baton.abi.run.CompiledProgram;
import baton.steps.program.Program;

/** Loads what the compiler wrote. */
public final class Programs {
  private Programs() {}

  /**
   * Runs the application's static initialisers too, so that no request has to.
   *
   * @throws IllegalArgumentException if it is not a compiled application, or cannot be initialised
   */
  public static Program load(byte[] jar) {
    return CompiledProgram.load(jar, false);
  }

  /**
   * For development: aborts also have a "trace" of the application's own lines. It is slower, and
   * the lines can depend on placement, so a cluster should not use it.
   */
  public static Program loadTracing(byte[] jar) {
    return CompiledProgram.load(jar, true);
  }

  /**
   * Whether the jar is the compiler's output, and not an application that is yet to be compiled.
   */
  public static boolean isCompiled(byte[] jar) {
    return new JarLoader(jar).entry(ProgramIndex.RESOURCE) != null;
  }
}
