package baton.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.CharBuffer;

/**
 * Escapes the control characters in what a command prints, as JSON would. That text may be a
 * client's, and must not steer the operator's terminal. Tabs and line feeds pass.
 */
final class ControlEscaper extends Writer {
  private final PrintWriter out;

  ControlEscaper(PrintWriter out) {
    this.out = out;
  }

  static String escape(CharSequence text) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (Character.isISOControl(next) && next != '\n' && next != '\t') {
        escaped.append("\\u%04X".formatted((int) next));
      } else {
        escaped.append(next);
      }
    }
    return escaped.toString();
  }

  @Override
  public void write(char[] text, int offset, int length) throws IOException {
    out.write(escape(CharBuffer.wrap(text, offset, length)));
  }

  @Override
  public void flush() throws IOException {
    if (out.checkError()) { // It flushes, and is the only way to learn of a failure.
      throw new IOException("cannot write");
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
