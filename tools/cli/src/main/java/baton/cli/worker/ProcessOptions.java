package baton.cli.worker;

import baton.command.UsageException;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * How one {@code baton worker} divides its machine among several workers. They are numbered from
 * zero. The first has the name, the ports and the folder that were given, so it goes on from where
 * a lone worker has left off.
 */
final class ProcessOptions {
  static final String NUMBER_FLAG = "--process-number";

  private static final String AUTO = "auto";
  private static final int MAX_COUNT = 256;

  /** Larger workers leave cores idle, and smaller ones send more packets. See journal page 500. */
  private static final int CORES_FOR_A_WORKER = 4;

  private static final long MIN_BYTES_FOR_A_WORKER = 2L << 30;

  /** As {@code worker.options} gives a lone worker. The rest caches the stores. */
  private static final double HEAP_PERCENT_FOR_ALL = 50;

  // `auto` sells several times as much on a machine of over eight cores. It is not the default,
  // since it would take the ports of other workers that were started by hand on the same host.
  // Give it wherever the command has a machine to itself. See journal/534-a-large-machine.md.
  @Option(
      names = "--processes",
      paramLabel = "N|auto",
      description =
          "Run and supervise N workers that share this machine, or with auto one for every four"
              + " cores. They take the ports that follow --port and --address. Default: 1.")
  String wanted = "1";

  @Option(names = NUMBER_FLAG, hidden = true)
  Integer number;

  /** Whether a supervisor has started this process. */
  boolean isSupervised() {
    return number != null;
  }

  int count() {
    if (wanted.equals(AUTO)) {
      var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      return countFor(system.getAvailableProcessors(), system.getTotalMemorySize());
    } else if (!wanted.matches("[1-9]\\d{0,2}") || Integer.parseInt(wanted) > MAX_COUNT) {
      throw new UsageException("--processes must be auto, or from 1 to " + MAX_COUNT + ".");
    }
    return Integer.parseInt(wanted);
  }

  static int countFor(int cores, long memoryBytes) {
    return Math.clamp(
        Math.min(cores / CORES_FOR_A_WORKER, memoryBytes / MIN_BYTES_FOR_A_WORKER), 1, MAX_COUNT);
  }

  /** Workers are busy at different moments, so each may use twice its share of the cores. */
  static List<String> javaOptionsForOneOf(int count, int cores) {
    return List.of(
        "-XX:ActiveProcessorCount=" + Math.clamp(2L * cores / count, 1, cores),
        "-XX:InitialRAMPercentage=" + HEAP_PERCENT_FOR_ALL / count,
        "-XX:MaxRAMPercentage=" + HEAP_PERCENT_FOR_ALL / count);
  }

  static String nameOf(int number, String first) {
    return number == 0 ? first : first + "." + number;
  }

  static Path folderOf(int number, Path first) {
    return number == 0 ? first : first.resolve("baton-process-" + number);
  }
}
