package baton.cli.data;

import baton.command.UsageException;
import baton.server.backup.BackupRestorer;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton restore}. */
@Command(
    name = "restore",
    description =
        "Fills an empty log from a backup, and prints its last position. Workers wait for it.")
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BACKUP", description = "A folder, or s3://BUCKET/PREFIX.")
  String place;

  @Mixin LogOptions log = new LogOptions();
  @Mixin StoreOptions stores = new StoreOptions();

  @Option(
      names = "--to-position",
      paramLabel = "P",
      description = "Leave out every request and deploy after this position.")
  Long position;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (position != null && (position < -1 || position == Long.MAX_VALUE)) {
      throw new UsageException(position + " is not a position.");
    }
    boolean mayMeanAHost = log.isBareNewName();
    BackupRestorer restorer =
        BackupRestorer.restore(
            stores.at(place),
            position == null ? OptionalLong.empty() : OptionalLong.of(position),
            checked -> log.write(checked::fill));
    spec.commandLine().getOut().println(restorer.lastPosition());
    PrintWriter notes = spec.commandLine().getErr();
    if (mayMeanAHost) {
      notes.printf("Restored into a new folder, which `baton dev --dir %s` serves.%n", log.where);
    }
    restorer.warning().ifPresent(notes::println);
    notes.println("The feed goes on from here with --after " + restorer.mark());
    return 0;
  }
}
