package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.PacketFrames;
import baton.engine.cluster.wire.WireFrame;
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
    }
  }

  @Test
  void zerosAndAnEmptyPayloadAreReadBack() {
    var frame = new WireFrame.Numbered(0, 0, 0, 0, new Message.Packet(0, new byte[0]));

    assertThat(WireFrame.CODEC.decode(PacketFrames.encode(frame)))
        .usingRecursiveComparison()
        .isEqualTo(frame);
  }
}
