package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Makes chains of random edits to a stored model, and leaves most objects untouched from one deploy
 * to the next. Each deploy is refused, or every object reads back as it did when it was made.
 */
@Tag("campaign")
class RandomDeploysTest {
  private static final int SEEDS =
      Integer.getInteger("baton.seeds", Boolean.getBoolean("baton.long") ? 20 : 3);
  private static final int DEPLOYS = 10;

  private int acceptedCount;

  @Test
  void everyDeployIsRefusedOrKeepsEveryValue() {
    for (int seed = 0; seed < SEEDS; seed++) {
      runChain(seed);
    }
    System.out.printf("%d of %d deploys were accepted%n", acceptedCount, SEEDS * DEPLOYS);
    assertThat(3 * acceptedCount).isGreaterThanOrEqualTo(SEEDS * DEPLOYS);
  }

  private void runChain(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Long> applied = new ArrayList<>(List.of(random.nextLong()));
    Deploys deploys = new Deploys(EditedModel.after(applied).source());
    Map<String, Map<String, String>> expected = new TreeMap<>();
    for (int step = 0; step < DEPLOYS; step++) {
      if (random.nextInt(4) > 0) {
        String arguments = "[\"item%d\", %d]".formatted(step, random.nextInt(12));
        assertThat(deploys.write("open", arguments)).isEqualTo("null");
        String key = "[\"item%d\"]".formatted(step);
        expected.put(key, fieldsIn(deploys.read("show", key)));
      }
      applied.add(random.nextLong());
      EditedModel model = EditedModel.after(applied);
      String story = "seed %d, after %s:%n%s".formatted(seed, model.edits(), model.source());
      List<String> obstacles = deploys.deploy(model.source(), model.droppedFields());
      if (!obstacles.isEmpty()) {
        assertThat(model.wasLastEditHarmless()).as("%s%n%s", obstacles, story).isFalse();
        applied.removeLast();
        continue;
      }
      acceptedCount++;
      expected.forEach(
          (key, was) -> {
            String shown =
                random.nextInt(6) == 0 ? deploys.write("show", key) : deploys.read("show", key);
            Map<String, String> now = new HashMap<>();
            model.fieldIds().forEach(id -> now.put(id, was.getOrDefault(id, "null")));
            assertThat(fieldsIn(shown)).as("%s is %s, %s", key, shown, story).isEqualTo(now);
          });
    }
  }

  private static Map<String, String> fieldsIn(String shown) {
    Map<String, String> fields = new HashMap<>();
    for (String field : shown.split(";")) {
      fields.put(field.replaceFirst("=.*", ""), field.replaceFirst(".*?=", ""));
    }
    return fields;
  }
}
