package baton.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.bytes.ByteWriter;
import org.junit.jupiter.api.Test;

class PartCompressionTest {
  @Test
  void aCompressedPartReadsAndIsCutShortLikeThePlainOne() {
    BatchPart.Writer writer = new BatchPart.Writer(new ByteWriter(), 1);
    for (int i = 0; i < 100; i++) {
      writer.addCall(0, i, "request-" + i, new byte[20]);
      writer.addKey(0, 0, "key-" + i);
    }
    byte[] plain = writer.takePart();

    byte[] compressed = PartCompression.compress(new ByteWriter().writeRaw(plain, 0, plain.length));

    assertThat(compressed).hasSizeLessThan(plain.length / 2);
    assertThat(PartCompression.plainBytesOf(compressed)).isEqualTo(plain.length);
    assertThat(BatchPart.decode(compressed))
        .usingRecursiveComparison()
        .isEqualTo(BatchPart.decode(plain));
    assertThat(BatchPart.before(50, compressed)).isEqualTo(BatchPart.before(50, plain));
  }
}
