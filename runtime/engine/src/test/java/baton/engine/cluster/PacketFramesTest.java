package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.PacketFrames;
import baton.engine.cluster.wire.WireFrame;
import baton.steps.bytes.MalformedBytes;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PacketFramesTest {
  @Test
  void theShortCutWritesWhatTheGeneralCodecDoes() {
    Random random = new Random(1);
    for (int size = 1; size < 20_000; size += 1 + size / 200) {
      byte[] payload = new byte[size];
      random.nextBytes(payload);
      var frame =
          new WireFrame.Numbered(
              1 + size, 7, 1L << size % 63, random.nextLong(), new Message.Packet(size, payload));

      assertThat(PacketFrames.encode(frame)).isEqualTo(WireFrame.CODEC.encode(frame));
      assertThat(
              PacketFrames.encode(
                  (WireFrame.Numbered) PacketFrames.decode(WireFrame.CODEC.encode(frame))))
          .isEqualTo(PacketFrames.encode(frame));
    }
  }

  @Test
  void zerosAndAnEmptyPayloadAreReadBack() {
    var frame = new WireFrame.Numbered(0, 0, 0, 0, new Message.Packet(0, new byte[0]));

    assertThat(WireFrame.CODEC.decode(PacketFrames.encode(frame)))
        .usingRecursiveComparison()
        .isEqualTo(frame);
  }

  @Test
  void aFrameThatIsCutShortIsRefused() {
    byte[] whole =
        PacketFrames.encode(
            new WireFrame.Numbered(1, 2, 3, 4, new Message.Packet(5, new byte[200])));

    for (int length = 0; length < whole.length; length++) {
      byte[] part = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> PacketFrames.decode(part)).isInstanceOf(MalformedBytes.class);
    }
  }
}
