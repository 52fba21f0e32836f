package baton.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.server.http.RawClient.Answer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** Speaks HTTP/2 frame by frame, and never widens a window. */
final class FrameClient {
  static final Answer RESET = new Answer(0, Map.of(), "");

  private static final int MAX_FRAME_BYTES = 16 << 10;

  private final Socket socket;
  private final DataInputStream in;
  private final Http2HeadersEncoder encoder =
      new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.NEVER_SENSITIVE, true);
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
  private final Map<Integer, Answer> begun = new HashMap<>();
  private final Map<Integer, Answer> ended = new HashMap<>();
  private int lastStream = -1;

  /** The last stream that the server will serve, once it has said so. */
  int lastServedStream = Integer.MAX_VALUE;

  boolean echoesPings;

  FrameClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    in = new DataInputStream(socket.getInputStream());
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8));
    frame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
  }

  Answer ask(String method, String path, String body, String... headers) throws Exception {
    return read(send(method, path, body, headers));
  }

  int send(String method, String path, String body, String... headers) throws Exception {
    int stream = open(method, path, headers);
    frame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream, body.getBytes(UTF_8));
    return stream;
  }

  /** Sends only the headers, each given as "name: value". */
  int open(String method, String path, String... headers) throws Exception {
    lastStream += 2;
    Http2Headers all = new DefaultHttp2Headers();
    all.method(method).path(path).scheme("http").authority("localhost");
    for (String header : headers) {
      all.set(header.split(": ", 2)[0], header.split(": ", 2)[1]);
    }
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(lastStream, all, block);
    for (byte type = Http2FrameTypes.HEADERS;
        block.isReadable();
        type = Http2FrameTypes.CONTINUATION) {
      ByteBuf part = block.readSlice(Math.min(MAX_FRAME_BYTES, block.readableBytes()));
      frame(
          type,
          block.isReadable() ? 0 : Http2Flags.END_HEADERS,
          lastStream,
          ByteBufUtil.getBytes(part));
    }
    return lastStream;
  }

  void frame(byte type, int flags, int stream, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(9 + payload.length);
    frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(stream).put(payload);
    socket.getOutputStream().write(frame.array());
  }

  Answer read(int stream) throws IOException, Http2Exception {
    while (!ended.containsKey(stream)) {
      readFrame();
    }
    return ended.remove(stream);
  }

  private void readFrame() throws IOException, Http2Exception {
    int lengthAndType = in.readInt();
    boolean isLast = (in.readByte() & Http2Flags.END_STREAM) != 0;
    int stream = in.readInt();
    ByteBuf payload = Unpooled.wrappedBuffer(in.readNBytes(lengthAndType >>> 8));
    switch ((byte) lengthAndType) {
      case Http2FrameTypes.HEADERS -> {
        Map<String, String> headers = new HashMap<>();
        decoder
            .decodeHeaders(stream, payload)
            .forEach(each -> headers.put(each.getKey().toString(), each.getValue().toString()));
        int status = Integer.parseInt(headers.remove(":status"));
        (isLast ? ended : begun).put(stream, new Answer(status, headers, ""));
      }
      case Http2FrameTypes.DATA -> {
        Answer part = begun.remove(stream);
        (isLast ? ended : begun)
            .put(
                stream,
                new Answer(part.status(), part.headers(), part.body() + payload.toString(UTF_8)));
      }
      case Http2FrameTypes.RST_STREAM -> ended.put(stream, RESET);
      case Http2FrameTypes.PING -> {
        if (echoesPings) {
          frame(Http2FrameTypes.PING, Http2Flags.ACK, 0, ByteBufUtil.getBytes(payload));
        }
      }
      case Http2FrameTypes.GO_AWAY -> lastServedStream = payload.readInt();
      default -> {}
    }
  }
}
