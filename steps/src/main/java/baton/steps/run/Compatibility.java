package baton.steps.run;

import baton.steps.Program;
import baton.steps.upgrade.Orders;
import baton.steps.upgrade.Upgrade;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a new version of an application can read all that the old one may have stored.
 */
public final class Compatibility {
  private Compatibility() {}

  /** The reasons why the deploy would strand stored data, each a sentence. Empty if it is safe. */
  public static List<String> check(byte[] oldJar, byte[] newJar) {
    return check(Programs.load(oldJar), Programs.load(newJar));
  }

  public static List<String> check(Program old, Program next) {
    return Upgrade.obstacles(
        ((CompiledProgram) old).kinds(),
        ordersOf(old),
        ((CompiledProgram) next).kinds(),
        ordersOf(next));
  }

  private static Orders ordersOf(Program program) {
    byte[] bytes = program.resource(Orders.RESOURCE);
    return bytes == null ? new Orders(List.of(), Map.of()) : Orders.fromBytes(bytes);
  }
}
