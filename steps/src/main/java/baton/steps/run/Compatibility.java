package baton.steps.run;

import baton.steps.Program;
import baton.steps.codec.RetiredFields;
import baton.steps.jar.JarLoader;
import baton.steps.upgrade.Orders;
import baton.steps.upgrade.Retirement;
import baton.steps.upgrade.Upgrade;
import java.util.Arrays;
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

  /**
   * The jar that takes over: the new one, with the fields that this and earlier deploys removed.
   */
  public static byte[] successor(byte[] presentJar, byte[] newJar) {
    CompiledProgram next = (CompiledProgram) Programs.load(newJar);
    byte[] retired =
        Retirement.after(((CompiledProgram) Programs.load(presentJar)).kinds(), next.kinds())
            .toBytes();
    return Arrays.equals(retired, next.kinds().retired().toBytes())
        ? newJar
        : new JarLoader(newJar).with(RetiredFields.RESOURCE, retired);
  }

  private static Orders ordersOf(Program program) {
    byte[] bytes = program.resource(Orders.RESOURCE);
    return bytes == null ? new Orders(List.of(), Map.of()) : Orders.fromBytes(bytes);
  }
}
