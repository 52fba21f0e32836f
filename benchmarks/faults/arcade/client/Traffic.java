import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Makes the calls. The mix changes by shape, and each shape lasts long enough to become steady. */
final class Traffic {
  enum Shape {
    ONE_HOT,
    MIXED,
    THIRD_HOT,
    FERRY,
    TRICKLE,
    LARGE_HOT,
    PREPAID,
    GUESTS,
    SPOILED
  }

  static final ObjectMapper JSON = new ObjectMapper();
  private static final int PLAYERS = 60_000;
  private static final int DRIVERS = 30_000;
  private static final int MACHINES = 300;

  private final Random random;
  private int calls;

  Traffic(long seed) {
    random = new Random(seed);
  }

  List<ObjectNode> opening() {
    List<ObjectNode> all =
        new ArrayList<>(
            List.of(call("Arcade.open"), call("Route.found", "r0"), call("Route.found", "r1")));
    IntStream.range(0, MACHINES)
        .forEach(i -> all.add(call("Arcade.install", "m" + i, i == 1 ? 50_000 : 256)));
    IntStream.range(0, PLAYERS)
        .forEach(i -> all.add(call("Arcade.join", "p" + i, i % 20 == 0 ? 10 : 3000)));
    return all;
  }

  List<ObjectNode> readingBack() {
    List<ObjectNode> all =
        new ArrayList<>(List.of(on("r0", "Route.audit"), on("r1", "Route.audit")));
    IntStream.range(0, MACHINES).forEach(i -> all.add(on("m" + i, "Machine.audit")));
    IntStream.range(0, PLAYERS).forEach(i -> all.add(on("p" + i, "Player.audit")));
    IntStream.range(0, DRIVERS).forEach(i -> all.add(on("d" + i, "Driver.audit")));
    return all;
  }

  ObjectNode next(Shape shape) {
    return switch (shape) {
      case ONE_HOT -> play("m0");
      case THIRD_HOT -> play(chance(30) ? "m0" : "m" + random.nextInt(MACHINES));
      case LARGE_HOT -> chance(99) ? play(chance(70) ? "m1" : "m2") : rarity("m1");
      case PREPAID -> call("Arcade.prepay", player(), card(), machine(), stake());
      case GUESTS -> chance(50) ? play("m2") : dropIn("m2");
      case SPOILED -> chance(99) ? play("m0") : rarity("m0");
      case FERRY -> ferry();
      case MIXED, TRICKLE ->
          switch (random.nextInt(10)) {
            case 0, 1 -> rarity(machine());
            case 2, 3 -> ferry();
            case 4 -> next(Shape.PREPAID);
            default -> play(machine());
          };
    };
  }

  private ObjectNode rarity(String machine) {
    if (random.nextInt(3000) == 0) {
      return on(machine, "Machine.hoard");
    }
    return switch (random.nextInt(13)) {
      case 0 -> call("Arcade.tour", player(), List.of(machine, machine(), machine()), stake());
      case 1 -> call("Arcade.claim", player(), machine);
      case 2 -> dropIn(machine);
      case 3 -> call("Arcade.envy", machine);
      case 4 -> call("Arcade.gamble", player(), machine);
      case 5 -> call("Arcade.jam", player(), machine);
      case 6 -> on(machine, "Machine.reward", stake());
      case 7 -> on(machine, "Machine.audit");
      case 8 -> on(player(), "Player.audit");
      case 9 -> on("q" + random.nextInt(calls), "Prize.show");
      case 10 -> chance(10) ? on("main", "Tariff.change", stake(), stake()) : play("missing");
      case 11 ->
          on(
              machine,
              "Machine.rewire",
              (machine.equals("m1") ? 50_000 : 200) + random.nextInt(100));
      default -> call("Arcade.topUp", player(), player(), stake());
    };
  }

  private ObjectNode ferry() {
    String driver = "d" + random.nextInt(DRIVERS);
    return chance(70)
        ? call("Route.book", driver, chance(80) ? "r0" : "r1", stake())
        : on(driver, "Driver.cancel");
  }

  private ObjectNode dropIn(String machine) {
    return call("Arcade.dropIn", "g" + (calls + random.nextInt(1000)) / 3, machine, stake());
  }

  private ObjectNode play(String machine) {
    return call("Arcade.play", player(), card(), machine, stake());
  }

  private String player() {
    return "p" + random.nextInt(chance(1) ? 20 : PLAYERS + 50);
  }

  private String machine() {
    return "m" + random.nextInt(chance(80) ? 4 : MACHINES);
  }

  private int card() {
    return chance(85) ? 0 : 1;
  }

  private int stake() {
    return 1 + random.nextInt(40);
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  private ObjectNode on(String key, String workflow, Object... arguments) {
    return call(workflow, arguments).put("key", key);
  }

  private ObjectNode call(String workflow, Object... arguments) {
    int dot = workflow.indexOf('.');
    return JSON.createObjectNode()
        .put("id", "q" + calls++)
        .put("class", workflow.substring(0, dot))
        .put("method", workflow.substring(dot + 1))
        .set("args", JSON.valueToTree(arguments));
  }
}
