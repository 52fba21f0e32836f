package baton.cli;

import baton.command.Flags;
import baton.command.UsageException;
import baton.server.net.Address;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds runs of ports below the range from which the system picks its own. A port is probed long
 * before it is bound, so runs are given out in turn, and no two of one test overlap.
 */
public final class FreePorts {
  private static final int FROM = Integer.getInteger("baton.ports.from", 10_000);
  private static final int TO = Integer.getInteger("baton.ports.to", 32_000);

  /** Builds that share a machine begin at different places. */
  private static int next = ThreadLocalRandom.current().nextInt(FROM, TO);

  private FreePorts() {}

  public static synchronized int run(int count) {
    while (true) {
      int first = next + count <= TO ? next : FROM;
      next = first + count;
      try {
        Flags.requireFreePorts(Address.loopback(first), count);
        return first;
      } catch (UsageException taken) {
        next = first + 1;
      }
    }
  }
}
