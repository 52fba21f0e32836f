package baton.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** One connection that sends exactly the bytes that a test gives it. */
final class RawClient implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  record Answer(int status, Map<String, String> headers, String body) {
    JsonNode json() throws IOException {
      return JSON.readTree(body);
    }
  }

  final Socket socket;
  private final InputStream in;

  RawClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(30_000);
    in = new BufferedInputStream(socket.getInputStream());
  }

  static String post(String path, String body, String... headers) {
    return head("POST " + path, headers)
        + ("Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body);
  }

  static String get(String path, String... headers) {
    return head("GET " + path, headers) + "\r\n";
  }

  private static String head(String start, String... headers) {
    return start
        + " HTTP/1.1\r\n"
        + String.join("\r\n", headers)
        + (headers.length > 0 ? "\r\n" : "");
  }

  Answer ask(String request) throws IOException {
    send(request);
    return read();
  }

  void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  Answer read() throws IOException {
    return read(in);
  }

  static Answer read(InputStream in) throws IOException {
    int status = Integer.parseInt(line(in).split(" ", -1)[1]);
    Map<String, String> headers = new HashMap<>();
    for (String line; !(line = line(in)).isEmpty(); ) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    int length = Integer.parseInt(headers.getOrDefault("content-length", "0"));
    return new Answer(status, headers, new String(in.readNBytes(length), UTF_8));
  }

  /** The next chunk of a body that has no length. It is empty at the end. */
  String readChunk() throws IOException {
    String chunk = new String(in.readNBytes(Integer.parseInt(line(in), 16)), UTF_8);
    line(in);
    return chunk;
  }

  boolean isHungUp() throws IOException {
    return in.read() < 0;
  }

  private static String line(InputStream in) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next; (next = in.read()) != '\n'; line.append((char) next)) {
      if (next < 0) {
        throw new EOFException();
      }
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
