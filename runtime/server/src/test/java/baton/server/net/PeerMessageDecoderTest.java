package baton.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.ByteMutations;
import baton.steps.bytes.MalformedBytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("campaign")
class PeerMessageDecoderTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<byte[]> sent = List.of(body(1), body(40), body(0), body(200), body(7));

  @Test
  void framesSurviveAnyCutsInTheStream() {
    for (int i = 0; i < 1_000; i++) {
      assertThat(decode(wire())).containsExactlyElementsOf(sent);
    }
  }

  @Test
  void aMillionDamagedStreamsYieldNoFrameThatWasNotSent() {
    byte[] wire = wire();
    int cutShort = 0;
    for (int i = 0; i < 1_000_000; i++) {
      List<byte[]> received = decode(ByteMutations.of(wire, random));
      cutShort += received.size() < sent.size() ? 1 : 0;
      for (byte[] peerMessage : received) {
        if (sent.stream().noneMatch(each -> Arrays.equals(each, peerMessage))) {
          throw new AssertionError("Input " + i + " let a damaged peer message through");
        }
      }
    }
    assertThat(cutShort).isGreaterThan(500_000);
  }

  @Test
  void aMillionDamagedHellosLetNoStrangerIn() {
    byte[] hello = new Hello("a:1").encode("b:1", "key");
    assertThat(Hello.decode(hello, "b:1", "key").from()).isEqualTo("a:1");
    for (int i = 0; i < 1_000_000; i++) {
      try {
        assertThat(Hello.decode(ByteMutations.of(hello, random), "b:1", "key").from())
            .isEqualTo("a:1");
      } catch (MalformedBytes refused) {
        // The only way in which it may fail.
      }
    }
  }

  private byte[] body(int length) {
    byte[] body = new byte[length];
    random.nextBytes(body);
    return body;
  }

  private byte[] wire() {
    ByteBuf wire = Unpooled.buffer();
    for (byte[] body : sent) {
      ByteBuf peerMessage = PeerMessageDecoder.encode(ByteBufAllocator.DEFAULT, body);
      wire.writeBytes(peerMessage);
      peerMessage.release();
    }
    return ByteBufUtil.getBytes(wire);
  }

  private List<byte[]> decode(byte[] wire) {
    PeerMessageDecoder peerMessages = new PeerMessageDecoder();
    List<byte[]> received = new ArrayList<>();
    try {
      for (int at = 0, length; at < wire.length; at += length) {
        length = Math.min(1 + random.nextInt(100), wire.length - at);
        ByteBuf piece = Unpooled.wrappedBuffer(wire, at, length);
        for (byte[] peerMessage; (peerMessage = peerMessages.next(piece, 4_096)) != null; ) {
          received.add(peerMessage);
        }
      }
      return received;
    } catch (MalformedBytes hungUp) {
      return received;
    }
  }
}
