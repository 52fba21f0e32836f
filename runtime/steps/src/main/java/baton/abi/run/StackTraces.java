package baton.abi.run;

import baton.abi.jar.JarLoader;
import baton.abi.jar.ProgramIndex;
import baton.abi.journal.MarkWord;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.Errors;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rebuilds the stack trace of the sequential run, for development. An exception starts with the
 * application's lines on the Java stack, and gains one for each frame that it leaves afterwards.
 */
final class StackTraces {
  private static final int MAX_LINES = 100;

  private StackTraces() {}

  /**
   * Notes that the exception has left a frame at this place, which may be null. A constant is left
   * alone, since later requests would see that.
   */
  static void extend(Throwable thrown, StackTraceElement place) {
    if (!Execution.current().values.isConstant(thrown)) {
      thrown.setStackTrace(linesOf(thrown, place));
    }
  }

  /**
   * Its lines so far. One that has been stored, or may have been, has none: they would tell whether
   * this worker has decoded it since.
   */
  static StackTraceElement[] of(Throwable thrown) {
    long mark = MarkWord.of(thrown);
    boolean mayBeStored =
        MarkWord.isInState(mark)
            || (MarkWord.isFrozen(mark) && !Execution.current().values.isConstant(thrown));
    return mayBeStored ? new StackTraceElement[0] : thrown.getStackTrace();
  }

  private static StackTraceElement[] linesOf(Throwable thrown, StackTraceElement place) {
    StackTraceElement[] lines = of(thrown);
    // Only the JVM's own elements have a module or a class loader.
    boolean isFresh =
        lines.length > 0
            && (lines[0].getClassLoaderName() != null || lines[0].getModuleName() != null);
    Stream<StackTraceElement> extended =
        isFresh
            ? Arrays.stream(lines)
                .filter(StackTraces::isInApplication)
                .map(StackTraces::withoutLoader)
            : Stream.concat(Arrays.stream(lines), Stream.ofNullable(place));
    return extended.limit(MAX_LINES).toArray(StackTraceElement[]::new);
  }

  private static boolean isInApplication(StackTraceElement line) {
    return JarLoader.NAME.equals(line.getClassLoaderName()) && line.getLineNumber() > 0;
  }

  private static StackTraceElement withoutLoader(StackTraceElement line) {
    return new StackTraceElement(
        line.getClassName(), line.getMethodName(), line.getFileName(), line.getLineNumber());
  }

  /** Adds a "trace" to the JSON object of an error. */
  static byte[] addTo(byte[] errorJson, Throwable thrown) {
    String lines =
        Arrays.stream(linesOf(thrown, null))
            .map(
                line ->
                    '"'
                        + new String(JsonStringEncoder.getInstance().quoteAsString(show(line)))
                        + '"')
            .collect(Collectors.joining(","));
    return Errors.withTrace(errorJson, lines, Execution.current().isLegacy());
  }

  private static String show(StackTraceElement line) {
    String method = line.getMethodName().replaceAll("\\$(body|split|unchecked|resume\\d+)", "");
    return "%s.%s(%s:%s)"
        .formatted(
            line.getClassName(),
            method.equals("$init") ? "<init>" : method,
            line.getFileName(),
            line.getLineNumber());
  }

  static void write(ByteWriter out, Throwable thrown) {
    StackTraceElement[] lines = linesOf(thrown, null);
    out.writeUnsigned(lines.length);
    Arrays.stream(lines).forEach(line -> ProgramIndex.writePlace(out, line));
  }

  static void read(ByteReader in, Throwable thrown) {
    StackTraceElement[] lines = new StackTraceElement[(int) in.readUnsigned()];
    Arrays.setAll(lines, _ -> ProgramIndex.readPlace(in));
    if (!Execution.current().values.isConstant(thrown)) {
      thrown.setStackTrace(lines);
    }
  }
}
