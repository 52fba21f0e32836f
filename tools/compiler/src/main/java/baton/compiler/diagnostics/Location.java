package baton.compiler.diagnostics;

/**
 * A line of the application. {@code text} is empty if the source is unknown, and {@code within}
 * names the method or declaration there.
 */
public record Location(String sourcePath, int line, String text, String within) {
  @Override
  public String toString() {
    return sourcePath + ":" + line;
  }
}
