package baton.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks a new JVM for the heap that a worker would have. That is less than its {@code -Xmx}, by an
 * amount that the collector chooses.
 */
final class HeapProbe {
  private HeapProbe() {}

  public static void main(String[] arguments) {
    System.out.print(Runtime.getRuntime().maxMemory());
  }

  /** {@link Long#MAX_VALUE} if the JVM does not say, which leaves the check to the worker. */
  static long bytesOf(NodeEntry worker) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + Path.of(System.getProperty("baton.home"), "bin", "jvm", "worker.options"));
    command.addAll(worker.javaOptions());
    // The operator's other options could open a port, or a file that a running worker writes.
    NodeProcesses.optionsFromEnvironment(worker).stream()
        .filter(option -> option.matches("-Xm[xsn].*|-XX:MaxHeapSize=.*"))
        .forEach(command::add);
    command.add(HeapProbe.class.getName());
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.DISCARD);
    builder.environment().put("CLASSPATH", NodeProgram.of(worker.role()).classPath());
    Process probe = builder.start();
    String output = new String(probe.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    return probe.waitFor() == 0 && output.matches("\\d{1,18}")
        ? Long.parseLong(output)
        : Long.MAX_VALUE;
  }
}
