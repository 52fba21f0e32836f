package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * A PostgreSQL on loopback, where only the user {@code admin} needs no password. A test that needs
 * it is skipped where there is none.
 */
public final class PostgresServer implements AutoCloseable {
  /** PostgreSQL refuses to run as root. */
  private static final List<String> AS_OWNER =
      System.getProperty("user.name").equals("root")
          ? List.of("runuser", "-u", "nobody", "--")
          : List.of();

  private final int port = FreePorts.run(1);
  private final Path programs = findPrograms();
  private final Path folder = Files.createTempDirectory("baton-postgres-");

  public PostgresServer() throws Exception {
    if (!AS_OWNER.isEmpty()) {
      Files.setOwner(
          folder,
          folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
    run("initdb", "-U", "admin", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync");
    Files.writeString(
        folder.resolve("data/pg_hba.conf"),
        "host all admin 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n");
    start();
  }

  String urlFor(String user) {
    return "postgresql://%s@127.0.0.1:%d/postgres".formatted(user, port);
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/postgres?user=admin".formatted(port));
  }

  /** Each row has its values with bars between them. */
  public List<String> query(String sql) throws SQLException {
    try (Connection connection = connect()) {
      return query(connection, sql);
    }
  }

  static List<String> query(Connection connection, String sql) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET timezone = 'UTC'");
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          StringJoiner line = new StringJoiner("|");
          for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            line.add(rows.getString(column));
          }
          lines.add(line.toString());
        }
      }
    }
    return lines;
  }

  void start() throws Exception {
    String options = "-p %d -h 127.0.0.1 -k '' -c fsync=off".formatted(port);
    run("pg_ctl", "start", "-t", "300", "-l", "log", "-o", options);
  }

  /** As a crash would. */
  void stop() throws Exception {
    run("pg_ctl", "stop", "-t", "300", "-m", "immediate");
  }

  @Override
  public void close() throws Exception {
    stop();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private void run(String program, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(AS_OWNER);
    command.addAll(List.of(programs.resolve(program).toString(), "-D", "data"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = outputOf(process);
    assertThat(process.waitFor()).as("%s", output).isZero();
  }

  private static Path findPrograms() {
    Path found;
    try {
      found = Path.of(outputOf(new ProcessBuilder("pg_config", "--bindir").start()).strip());
    } catch (IOException _) {
      found = Path.of("/usr/bin");
    }
    assumeTrue(Files.isExecutable(found.resolve("initdb")), "PostgreSQL is not installed");
    return found;
  }

  private static String outputOf(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
