package baton.cli.cluster;

import baton.command.TextFiles;
import baton.command.UsageException;
import baton.server.files.DurableFiles;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;

/** The JSON files of a cluster's folder, which operators may edit. */
final class FolderJson {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private FolderJson() {}

  /** A refusal names the line and the cause, and ends with the advice. */
  static <T> T read(Path file, TypeReference<T> type, String advice) throws IOException {
    try {
      T value = JSON.readValue(TextFiles.read(file), type);
      if (value == null) {
        throw new UsageException(file + " must hold a JSON object. " + advice);
      }
      return value;
    } catch (JsonProcessingException wrong) {
      int line = wrong.getLocation() == null ? 1 : wrong.getLocation().getLineNr();
      throw new UsageException(
          "%s cannot be read at line %d: %s. %s"
              .formatted(file, line, wrong.getOriginalMessage(), advice),
          wrong);
    }
  }

  static void write(Path file, Object value) throws IOException {
    DurableFiles.replace(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value));
  }
}
