package baton.abi.jar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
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

  @Test
  void aJarNeedsFourTimesItsSizeToLoadAndSixteenTimesToDeploy() {
    byte[] jar = Jars.of(new TreeMap<>(Map.of("a", new byte[40 << 20])));

    Map.of(4, JarLoader.HEAP_PER_BYTE_TO_LOAD, 16, JarLoader.HEAP_PER_BYTE_TO_DEPLOY)
        .forEach(
            (times, bound) -> {
              assertThatThrownBy(() -> new JarLoader(jar, times * (39L << 20), bound))
                  .hasMessageContaining("over 39 MB");
              assertThat(new JarLoader(jar, times * (41L << 20), bound).entry("a"))
                  .hasSize(40 << 20);
            });
  }
}
