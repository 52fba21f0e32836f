package baton.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.cli.PostgresServer;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The test plays a pooler, which hands a statement to whichever connection is free. */
@Tag("processes")
class StagingTest {
  private static final Layout.Table TICKETS = new Layout.Table("Ticket", "Ticket", List.of(), 1);

  private Statement free;

  @Test
  void oneSessionNeverAppliesWhatAnotherHasStaged() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        Connection first = postgres.connect();
        Connection second = postgres.connect()) {
      postgres.query("CREATE TABLE \"Ticket\" (key text PRIMARY KEY)");
      Staging own = stage(first, "own");
      stage(second, "another's");

      assertThatThrownBy(() -> own.applyTo(TICKETS, false))
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(Staging.isOfAPooler(failure)).isTrue());
      assertThat(postgres.query("SELECT key FROM \"Ticket\"")).isEmpty();
    }
  }

  private Staging stage(Connection connection, String key) throws SQLException {
    free = connection.createStatement();
    InvocationHandler pooler =
        (_, method, arguments) -> {
          try {
            return method.invoke(free, arguments);
          } catch (InvocationTargetException failed) {
            throw failed.getCause();
          }
        };
    Class<?>[] types = {Statement.class};
    var pooled = (Statement) Proxy.newProxyInstance(getClass().getClassLoader(), types, pooler);
    Staging staging = new Staging(connection, pooled, "public");
    byte[] row = ("0\t" + Rows.Kind.VALUE.ordinal() + "\t" + key + "\n").getBytes(UTF_8);
    staging.add(new Rows.Copied(TICKETS, row, Set.of(Rows.Kind.VALUE)));
    staging.send();
    return staging;
  }
}
