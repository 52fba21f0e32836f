package baton.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OverlayLayerTest {
  @Test
  void agreesWithAMapEvenWhenHashesCollide() {
    Random random = new Random(1);
    OverlayLayer layer = new OverlayLayer(0);
    Map<Integer, byte[]> expected = new LinkedHashMap<>();
    for (int i = 0; i < 30_000; i++) {
      int number = random.nextInt(3_000);
      if (random.nextInt(i < 20_000 ? 1 : 100) == 0) {
        layer.index();
        Change found = layer.changeTo(new HashedKey(keyOf(number), hashOf(number)));
        assertThat(found != null).isEqualTo(expected.containsKey(number));
        assertThat(found == null ? null : found.value()).isEqualTo(expected.get(number));
      }
      byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 300_000 : 40)];
      random.nextBytes(value);
      expected.put(number, random.nextInt(10) == 0 ? null : value);
      layer.put(new HashedKey(keyOf(number), hashOf(number)), expected.get(number));
    }
    layer.index();
    assertThat(layer.stream().map(Change::key))
        .containsExactlyElementsOf(
            expected.keySet().stream().map(OverlayLayerTest::keyOf).toList());
    assertThat(layer.stream().map(Change::value)).containsExactlyElementsOf(expected.values());
  }

  private static byte[] keyOf(int number) {
    return new StateKey("Thing", "key" + number).encode(Partitioner.UNKEYED);
  }

  /** Five keys share each, and half are negative. */
  private static int hashOf(int number) {
    return number / 5 * 0x9E3779B9;
  }
}
