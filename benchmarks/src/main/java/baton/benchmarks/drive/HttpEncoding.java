package baton.benchmarks.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.AsciiString;
import java.net.URI;
import java.net.URLEncoder;
import java.util.List;

/** The bytes of HTTP requests, and what a reply says. */
public final class HttpEncoding {
  /** Keeps decimals exactly as they were sent. */
  public static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  static final AsciiString JSON_LINES = AsciiString.cached("application/x-ndjson");

  static final AsciiString WAITED = AsciiString.cached("baton-waited");

  static final Request READINESS = new Request("GET", "/readyz", null, false, 0, new byte[0]);

  /** The ID is for the header {@code Idempotency-Key}, and may be null. */
  record Request(
      String method, String path, String id, boolean asksForLines, long waitedMillis, byte[] body) {
    ByteBuf inHttp1(URI worker) {
      String head =
          (method + " " + path + " HTTP/1.1\r\nHost: " + worker.getAuthority())
              + (id == null ? "" : "\r\nIdempotency-Key: " + id)
              + (asksForLines ? "\r\nAccept: " + JSON_LINES : "")
              + (waitedMillis > 0 ? "\r\n" + WAITED + ": " + waitedMillis : "")
              + ("\r\nContent-Type: application/json\r\nContent-Length: "
                  + body.length
                  + "\r\n\r\n");
      ByteBuf buffer = ByteBufAllocator.DEFAULT.ioBuffer(head.length() + body.length);
      ByteBufUtil.writeAscii(buffer, head);
      return buffer.writeBytes(body);
    }
  }

  private HttpEncoding() {}

  public static boolean isCommitted(JsonNode reply) {
    return "committed".equals(reply.path("status").textValue());
  }

  public static boolean isAborted(JsonNode reply) {
    return "aborted".equals(reply.path("status").textValue());
  }

  public static boolean isRead(JsonNode reply) {
    return "read".equals(reply.path("status").textValue());
  }

  public static boolean isRetry(JsonNode reply) {
    return "retry".equals(reply.path("status").textValue());
  }

  static Request request(HttpBatch batch, boolean streams, long nowNanos) {
    if (batch.single()) {
      WorkloadCall call = batch.requests().getFirst().call();
      String key = call.key() == null ? "" : segment(call.key());
      String path = "/v1/call" + segment(call.type()) + key + segment(call.method());
      return new Request(
          "POST", path, call.id(), false, batch.waitedMillis(nowNanos), batch.body());
    }
    return batchRequest(batch.body(), streams, batch.waitedMillis(nowNanos));
  }

  static Request batchRequest(byte[] body, boolean streams, long waitedMillis) {
    return new Request("POST", "/v1/batch", null, streams, waitedMillis, body);
  }

  static byte[] body(List<DriverRequest> requests, boolean single) {
    if (single) {
      return requests.getFirst().call().args().getBytes(UTF_8);
    }
    return batchBody(requests.stream().map(DriverRequest::call).toList());
  }

  /** The body of a call of {@code /v1/batch}. */
  public static byte[] batchBody(List<WorkloadCall> calls) {
    StringBuilder body = new StringBuilder(128 * calls.size());
    for (WorkloadCall call : calls) {
      appendEntry(body.append(body.isEmpty() ? '[' : ','), call);
    }
    return body.append(']').toString().getBytes(UTF_8);
  }

  /** Writes a call as an entry of {@code /v1/batch}. */
  private static void appendEntry(StringBuilder text, WorkloadCall call) {
    JsonStringEncoder.getInstance().quoteAsString(call.id(), text.append("{\"id\":\""));
    if (call.key() != null) {
      JsonStringEncoder.getInstance().quoteAsString(call.key(), text.append("\",\"key\":\""));
    }
    text.append("\",\"class\":\"").append(call.type());
    text.append("\",\"method\":\"").append(call.method());
    text.append("\",\"args\":").append(call.args()).append('}');
  }

  private static String segment(String text) {
    return "/" + URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
