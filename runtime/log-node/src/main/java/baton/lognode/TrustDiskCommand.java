package baton.lognode;

import baton.command.UsageException;
import baton.lognode.folder.DiskTrust;
import baton.lognode.folder.KafkaFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton trust-disk}. */
@Command(
    name = "trust-disk",
    description =
        "Lets a log node start once, within the next hour, without hearing from every other node."
            + " On an old disk, this loses data.")
public final class TrustDiskCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "The log node's data folder.")
  Path folder;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(folder) || new KafkaFolder(folder).clusterId().isEmpty()) {
      throw new UsageException(folder + " holds no log node's data.");
    }
    new DiskTrust(folder).give(Instant.now());
    spec.commandLine()
        .getOut()
        .println("Start or restart this log node within an hour. Only that start trusts its disk.");
    return 0;
  }
}
