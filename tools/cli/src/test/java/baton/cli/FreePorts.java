package baton.cli;

import baton.command.Flags;
import baton.command.UsageException;
import baton.server.net.Address;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds runs of ports below the range from which the system picks its own. A port is probed long
 * before it is bound, so runs are given out in turn, and no two of one test overlap.
 */
public final class FreePorts {
  private static final int FROM = Integer.getInteger("baton.ports.from", 10_000);
  private static final int TO = Integer.getInteger("baton.ports.to", 32_000);

  /** Browsers and Node.js refuse these, by the Fetch standard. A run begins with its HTTP ports. */
  private static final Set<Integer> BAD_PORTS =
      Set.of(
          2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697,
          10080);

  private static final int MAX_HTTP_PORTS = 8;

  /** Builds that share a machine begin at different places. */
  private static int next = ThreadLocalRandom.current().nextInt(FROM, TO);

  private FreePorts() {}

  public static synchronized int run(int count) {
    while (true) {
      int first = next + count <= TO ? next : FROM;
      if (IntStream.range(first, first + MAX_HTTP_PORTS).anyMatch(BAD_PORTS::contains)) {
        next = first + 1;
        continue;
      }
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
