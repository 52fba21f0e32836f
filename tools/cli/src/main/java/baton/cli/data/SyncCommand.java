package baton.cli.data;

import baton.cli.sync.DatabaseUrl;
import baton.cli.sync.SqlSync;
import baton.cli.sync.SyncRefused;
import baton.command.UsageException;
import baton.server.archive.LogReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton sync}. */
@Command(
    name = "sync",
    description = "Keeps a table in PostgreSQL for each entity class, and a view for each index.")
public final class SyncCommand implements Callable<Integer> {
  @Mixin LogOptions log = new LogOptions();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "URL",
      description =
          "postgresql://[USER@]HOST[:PORT]/DATABASE[?OPTIONS]. The password comes from PGPASSWORD or ~/.pgpass.")
  String to;

  @Option(
      names = "--schema",
      paramLabel = "NAME",
      description = "Where the tables go. Default: baton.")
  String schema = "baton";

  @Option(
      names = "--once",
      description = "Copy all that has been acknowledged, print that position, and end.")
  boolean isOnce;

  @Option(
      names = "--replace",
      description = "Load everything anew, even if the schema holds the copy of another cluster.")
  boolean replaces;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    try {
      DatabaseUrl url = new DatabaseUrl(to, System.getenv("PGPASSWORD"));
      return log.read(reader -> sync(reader, url));
    } catch (SyncRefused refusal) {
      throw new UsageException(refusal.getMessage(), refusal);
    }
  }

  private int sync(LogReader reader, DatabaseUrl url) throws IOException {
    SqlSync sync = new SqlSync(reader, url, schema, replaces, spec.commandLine().getErr()::println);
    try {
      if (isOnce) {
        spec.commandLine().getOut().println(sync.catchUp());
      } else {
        sync.follow();
      }
      return 0;
    } catch (SQLException failure) {
      throw new UsageException(
          "The copy stays as it was. PostgreSQL: " + failure.getMessage(), failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
