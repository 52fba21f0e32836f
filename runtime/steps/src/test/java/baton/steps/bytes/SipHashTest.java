package baton.steps.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class SipHashTest {
  @Test
  void givesTheResultOfTheExampleInItsSpecification() {
    byte[] input = HexFormat.of().parseHex("000102030405060708090a0b0c0d0e");

    assertThat(SipHash.of(0x0706050403020100L, 0x0f0e0d0c0b0a0908L, input))
        .isEqualTo(0xa129ca6149be45e5L);
  }
}
