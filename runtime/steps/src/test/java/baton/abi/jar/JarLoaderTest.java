package baton.abi.jar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class JarLoaderTest {
  @Test
  void theBoundOnUnpackedBytesHoldsForAllEntriesTogether() {
    byte[] zeros = new byte[12 << 20];
    SortedMap<String, byte[]> entries = new TreeMap<>();
    entries.put("a", zeros);
    entries.put("b", zeros);
    assertThat(new JarLoader(Jars.of(entries), 64 << 20, 4).entry("b")).hasSameSizeAs(zeros);

    entries.put("c", zeros);
    assertThatThrownBy(() -> new JarLoader(Jars.of(entries), 64 << 20, 4))
        .hasMessageContaining("over 32 MB");
    assertThat(new JarLoader(Jars.of(entries), 160 << 20, 4).entry("c")).hasSameSizeAs(zeros);
  }
}
