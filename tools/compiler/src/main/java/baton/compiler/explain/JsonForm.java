package baton.compiler.explain;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The steps as JSON, for the console. */
final class JsonForm {
  private JsonForm() {}

  static byte[] of(List<MethodSteps> methods) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = new JsonFactory().createGenerator(bytes)) {
      json.writeStartObject();
      json.writeArrayFieldStart("methods");
      for (MethodSteps method : methods) {
        write(json, method);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(JsonGenerator json, MethodSteps method) throws IOException {
    json.writeStartObject();
    json.writeStringField("name", method.name());
    json.writeStringField("file", method.file());
    writeIndexes(json, "first", method.firstHops());
    json.writeArrayFieldStart("splits");
    for (MethodSteps.Hop hop : method.hops()) {
      json.writeStartObject();
      json.writeNumberField("line", hop.line());
      json.writeStringField("calls", hop.target());
      json.writeStringField("route", hop.routeName().split(" ")[0]);
      json.writeFieldName("live");
      json.writeArray(hop.live().toArray(String[]::new), 0, hop.live().size());
      writeIndexes(json, "next", hop.next());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writeIndexes(JsonGenerator json, String name, List<Integer> indexes)
      throws IOException {
    json.writeFieldName(name);
    json.writeArray(indexes.stream().mapToInt(Integer::intValue).toArray(), 0, indexes.size());
  }
}
