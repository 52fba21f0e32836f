package baton.server.http;

import static baton.server.http.RawClient.post;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.server.http.RawClient.Answer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestBodiesTest extends ServerFixture {
  private static final String SAY = "/v1/call/Echo/say";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/call/Echo/say | ["té"]
          /v1/batch         | [{"args":["té"],"id":"1","class":"Echo","method":"say"}]
          /v1/check         | [7]
          /v1/requests      | ["a"]
          """)
  void aMarkedOrPackedBodyIsReadLikeAPlainOne(String path, String body) throws IOException {
    Answer plain = send(path, body.getBytes(UTF_8), "identity");

    assertThat(plain.status()).isEqualTo(200);
    assertThat(send(path, ("\uFEFF" + body + "\r\n").getBytes(UTF_8), "UTF-8")).isEqualTo(plain);
    assertThat(send(path, gzip(body), "gzip")).isEqualTo(plain);
    assertThat(send(path, gzip("\uFEFF" + body), "GZip")).isEqualTo(plain);
  }

  @Test
  void aPackedBodyIsBoundedByItsUnpackedSize() throws IOException {
    String largest = "[\"" + "x".repeat((1 << 20) - 4) + "\"]";

    assertThat(send(SAY, gzip(largest), "gzip").status()).isEqualTo(200);
    assertThat(send(SAY, gzip(largest + " "), "gzip").status()).isEqualTo(413);
    assertThat(send("/v1/batch", gzip(" ".repeat(40 << 20)), "gzip").body())
        .contains("too_large", "when unpacked");
    assertThat(backend.submitted).hasValue(1);
    assertThat(registry.get("baton.http.held").gauge().value()).isZero();
  }

  @Test
  void anEncodingThatCannotBeReadIsNamed() throws IOException {
    byte[] packed = gzip("[\"a\"]");
    Answer unknown = send(SAY, packed, "br");

    assertThat(unknown.status()).isEqualTo(415);
    assertThat(unknown.body()).contains("rejected", "'br'");
    assertThat(send(SAY, "[\"a\"]".getBytes(UTF_8), "gzip").body()).contains("malformed", "gzip");
    for (int length = 1; length < packed.length; length++) {
      assertThat(send(SAY, Arrays.copyOf(packed, length), "gzip").body())
          .contains("malformed", "gzip");
    }
    assertThat(backend.submitted).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "x-UTF-16LE-BOM", "ISO-8859-1"})
  void anotherCharsetIsToldToUseUtf8(String charset) throws IOException {
    assertThat(send(SAY, "[\"thé vert\"]".getBytes(charset), "identity").body())
        .contains("malformed", "must be UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [{"id":"1",}]    | line 2, column 12: Unexpected character ('}'): was expecting double-quote to start field name
          [{"args":[NaN]}] | line 2, column 14: Non-standard token 'NaN'
          [{"id":"1"}      | line 2, column 12: Unexpected end-of-input: expected close marker for Array
          [{"id":"1"]]     | line 2, column 11: Unexpected close marker ']': expected '}'
          [/* no */]       | line 2, column 2: Unexpected character ('/'): maybe a (non-standard) comment?
          [True]           | 'null', 'true' or 'false')
          [] []            | more text after the batch at line 2, column 4
          """)
  void brokenJsonIsRefusedWithWhatAndWhere(String body, String ending) throws IOException {
    Answer answer = connect().ask(post("/v1/batch", "\n" + body));

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.json().at("/error/message").asText()).endsWith(ending);
  }

  @Test
  void aLimitOfTheParserIsRefusedWithItsPlace() throws IOException {
    assertThat(connect().ask(post("/v1/batch", "[".repeat(300))).body())
        .contains("line 1, column 258", "maximum allowed (256)");
  }

  private Answer send(String path, byte[] body, String encoding) throws IOException {
    RawClient client = connect();
    client.send(
        "POST %s HTTP/1.1\r\nIdempotency-Key: r\r\nContent-Encoding: %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(path, encoding, body.length));
    client.socket.getOutputStream().write(body);
    return client.read();
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }
}
