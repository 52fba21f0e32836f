package baton.cli.effects;

import baton.command.TextFiles;
import baton.command.UsageException;
import baton.server.effects.HeaderLines;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Reads a file of HTTP headers that a flag names. */
final class HeaderFiles {
  private HeaderFiles() {}

  static Map<String, String> read(Path file) {
    try {
      return HeaderLines.parse(TextFiles.read(file), file);
    } catch (IOException e) {
      throw new UsageException("Cannot read the file of headers " + file + ".", e);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e.getMessage(), e);
    }
  }
}
