package baton.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.cli.BucketServer;
import baton.server.backup.BackupStore;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** An S3 service in memory, with one upload at a time, which misbehaves as real ones do. */
final class FakeBucket implements AutoCloseable {
  enum Operation {
    LIST,
    GET,
    PUT,
    DELETE,
    BEGIN,
    PART,
    COMPLETE
  }

  /** A body that {@code isCut} ends with its connection, before its last chunk. */
  record Reply(int status, String tag, byte[] body, boolean isCut) {
    static final Reply EMPTY = new Reply(200, null, new byte[0], false);
    static final Reply CUT = new Reply(200, null, new byte[0], true);

    static Reply xml(int status, String name, String inner) {
      return new Reply(
          status, null, "<%s>%s</%s>".formatted(name, inner, name).getBytes(UTF_8), false);
    }

    static Reply error(int status, String code) {
      return xml(status, "Error", "<Code>%s</Code><Message>%s</Message>".formatted(code, code));
    }
  }

  interface Fault {
    /** The request takes effect only if this runs it. */
    Reply replyTo(Runnable request);
  }

  final Map<Integer, byte[]> parts = new ConcurrentSkipListMap<>();

  /** Each strikes the next request of its operation. */
  final Map<Operation, Fault> faults = new ConcurrentHashMap<>();

  volatile String ignoredHeader = "";

  /** If it is set, every request gets it. */
  volatile Reply onlyReply;

  private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final HttpServer server;

  FakeBucket() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::serve);
    server.start();
  }

  BackupStore store() {
    return store(Duration.ZERO);
  }

  BackupStore store(Duration patience) {
    StoreOptions options = new StoreOptions();
    options.endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return new BucketStore(
        options.client(BucketServer.KEYS), BucketServer.BUCKET, "shop/", patience);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    var query = new QueryStringDecoder(exchange.getRequestURI()).parameters();
    Operation operation =
        switch (exchange.getRequestMethod()) {
          case "GET" -> query.containsKey("list-type") ? Operation.LIST : Operation.GET;
          case "PUT" -> query.containsKey("partNumber") ? Operation.PART : Operation.PUT;
          case "POST" -> query.containsKey("uploads") ? Operation.BEGIN : Operation.COMPLETE;
          default -> Operation.DELETE;
        };
    Reply reply = onlyReply;
    if (reply == null) {
      Fault fault = faults.remove(operation);
      reply =
          fault == null
              ? act(operation, exchange, query, body)
              : fault.replyTo(() -> act(operation, exchange, query, body));
    }
    if (reply.tag() != null) {
      exchange.getResponseHeaders().add("ETag", reply.tag());
    }
    if (reply.isCut()) {
      exchange.sendResponseHeaders(reply.status(), 0);
      exchange.getResponseBody().flush();
      throw new IOException("the server closes the connection of a handler that throws");
    }
    exchange.sendResponseHeaders(
        reply.status(), reply.body().length == 0 ? -1 : reply.body().length);
    exchange.getResponseBody().write(reply.body());
    exchange.close();
  }

  private Reply act(
      Operation operation, HttpExchange exchange, Map<String, List<String>> query, byte[] body) {
    String key = exchange.getRequestURI().getPath().replaceFirst("/[^/]+/?", "");
    byte[] old = objects.get(key);
    Reply stored = new Reply(200, tagOf(body), new byte[0], false);
    return switch (operation) {
      case LIST -> list(query.get("prefix").getFirst());
      case GET ->
          old == null ? Reply.error(404, "NoSuchKey") : new Reply(200, tagOf(old), old, false);
      case PUT -> {
        String wanted = header(exchange, "If-Match");
        if ((wanted != null && !wanted.equals(tagOf(old)))
            || (header(exchange, "If-None-Match") != null && old != null)) {
          yield Reply.error(412, "PreconditionFailed");
        }
        objects.put(key, body);
        yield stored;
      }
      case DELETE -> Reply.EMPTY;
      case BEGIN -> Reply.xml(200, "InitiateMultipartUploadResult", "<UploadId>1</UploadId>");
      case PART -> {
        parts.put(Integer.valueOf(query.get("partNumber").getFirst()), body);
        yield stored;
      }
      case COMPLETE -> {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        parts.values().forEach(whole::writeBytes);
        objects.put(key, whole.toByteArray());
        yield Reply.xml(200, "CompleteMultipartUploadResult", "<ETag>whole</ETag>");
      }
    };
  }

  private Reply list(String prefix) {
    return Reply.xml(
        200,
        "ListBucketResult",
        objects.entrySet().stream()
            .filter(each -> each.getKey().startsWith(prefix))
            .map(
                each ->
                    "<Contents><Key>%s</Key><Size>%d</Size></Contents>"
                        .formatted(each.getKey(), each.getValue().length))
            .collect(Collectors.joining("", "<IsTruncated>false</IsTruncated>", "")));
  }

  private String header(HttpExchange exchange, String name) {
    return name.equals(ignoredHeader) ? null : exchange.getRequestHeaders().getFirst(name);
  }

  private static String tagOf(byte[] bytes) {
    return "\"" + Arrays.hashCode(bytes) + "\"";
  }
}
