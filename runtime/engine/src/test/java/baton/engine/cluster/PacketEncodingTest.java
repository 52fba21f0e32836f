package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.PacketEncoding;
import baton.engine.cluster.wire.PeerMessage;
import baton.steps.bytes.MalformedBytes;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PacketEncodingTest {
  @Test
  void theShortCutWritesWhatTheGeneralCodecDoes() {
    Random random = new Random(1);
    for (int size = 1; size < 20_000; size += 1 + size / 200) {
      byte[] payload = new byte[size];
      random.nextBytes(payload);
      var peerMessage =
          new PeerMessage.Numbered(
              1 + size, 7, 1L << size % 63, random.nextLong(), new Message.Packet(size, payload));

      assertThat(PacketEncoding.encode(peerMessage))
          .isEqualTo(PeerMessage.CODEC.encode(peerMessage));
      assertThat(
              PacketEncoding.encode(
                  (PeerMessage.Numbered)
                      PacketEncoding.decode(PeerMessage.CODEC.encode(peerMessage))))
          .isEqualTo(PacketEncoding.encode(peerMessage));
    }
  }

  @Test
  void zerosAndAnEmptyPayloadAreReadBack() {
    var peerMessage = new PeerMessage.Numbered(0, 0, 0, 0, new Message.Packet(0, new byte[0]));

    assertThat(PeerMessage.CODEC.decode(PacketEncoding.encode(peerMessage)))
        .usingRecursiveComparison()
        .isEqualTo(peerMessage);
  }

  @Test
  void aFrameThatIsCutShortIsRefused() {
    byte[] whole =
        PacketEncoding.encode(
            new PeerMessage.Numbered(1, 2, 3, 4, new Message.Packet(5, new byte[200])));

    for (int length = 0; length < whole.length; length++) {
      byte[] part = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> PacketEncoding.decode(part)).isInstanceOf(MalformedBytes.class);
    }
  }
}
