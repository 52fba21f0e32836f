package baton.benchmarks.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;

/** The bytes of HTTP requests, and the replies in the bytes of responses. */
public final class HttpEncoding {
  /** Keeps decimals exactly as they were sent. */
  public static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  static final Request READINESS = new Request("GET", "/readyz", null, new byte[0]);

  /** The ID is for the header {@code Idempotency-Key}, and may be null. */
  record Request(String method, String path, String id, byte[] body) {
    ByteBuf inHttp1(URI worker) {
      String head =
          (method + " " + path + " HTTP/1.1\r\nHost: " + worker.getAuthority())
              + (id == null ? "" : "\r\nIdempotency-Key: " + id)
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

  static Request request(HttpBatch batch) {
    if (batch.single()) {
      WorkloadCall call = batch.requests().getFirst().call();
      String key = call.key() == null ? "" : segment(call.key());
      String path = "/v1/call" + segment(call.type()) + key + segment(call.method());
      return new Request("POST", path, call.id(), batch.body());
    }
    return batchRequest(batch.body());
  }

  static Request batchRequest(byte[] body) {
    return new Request("POST", "/v1/batch", null, body);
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

  /**
   * Gives each request its reply, and throws if the response breaks the API.
   *
   * @return the requests that must be sent again
   */
  static List<DriverRequest> deliver(HttpBatch batch, int status, ByteBuf body, long nowNanos) {
    if (status >= 502 && status <= 504) {
      return batch.requests();
    }
    List<DriverRequest> refused = new ArrayList<>();
    try (JsonParser json = JSON.createParser(ByteBufUtil.getBytes(body))) {
      if (!batch.single() && (status != 200 || json.nextToken() != JsonToken.START_ARRAY)) {
        throw unexpected(status, body);
      }
      for (DriverRequest request : batch.requests()) {
        if (json.nextToken() != JsonToken.START_OBJECT) {
          throw unexpected(status, body);
        } else if (!request.read(json, nowNanos)) {
          refused.add(request);
        }
      }
      if (!batch.single() && json.nextToken() != JsonToken.END_ARRAY) {
        throw unexpected(status, body);
      }
    } catch (IOException malformed) {
      throw unexpected(status, body);
    }
    return refused;
  }

  private static RuntimeException unexpected(int status, ByteBuf body) {
    String start = body.toString(body.readerIndex(), Math.min(300, body.readableBytes()), UTF_8);
    return new IllegalStateException("A worker answered HTTP " + status + " with " + start);
  }
}
