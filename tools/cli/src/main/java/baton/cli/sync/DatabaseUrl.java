package baton.cli.sync;

import java.net.URI;
import java.net.URISyntaxException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** Where the database is. No message repeats the text that was given, which may hold a secret. */
public final class DatabaseUrl {
  private static final String FORM =
      "--to takes postgresql://[USER@]HOST[:PORT]/DATABASE[?OPTIONS].";

  private final String jdbcUrl;
  private final Properties properties = new Properties();

  /**
   * Throws {@link SyncRefused} unless the text has that form, and no password.
   *
   * @param password null leaves it to the driver, which reads {@code ~/.pgpass}
   */
  public DatabaseUrl(String text, String password) {
    URI url;
    try {
      url = new URI(text);
    } catch (URISyntaxException _) {
      throw new SyncRefused(FORM);
    }
    String authority = url.getRawAuthority() == null ? "" : url.getRawAuthority();
    String user = authority.substring(0, authority.lastIndexOf('@') + 1);
    String query = url.getQuery() == null ? "" : url.getQuery();
    if (user.contains(":") || query.matches("(?is)(.*&)?[a-z]*password=.*")) {
      throw new SyncRefused(
          "A password in --to shows in the list of processes. Put it in PGPASSWORD or ~/.pgpass.");
    } else if (!text.matches("postgres(ql)?://([^/@]+@)?[^/@]+/[^/@#?]+(\\?[^#]*)?")) {
      throw new SyncRefused(FORM);
    }
    jdbcUrl =
        "jdbc:postgresql://" + text.substring(text.indexOf("://") + "://".length() + user.length());
    if (Driver.parseURL(jdbcUrl, properties) == null) {
      throw new SyncRefused(FORM);
    }
    if (!user.isEmpty()) {
      PGProperty.USER.set(properties, url.getAuthority().replaceFirst("@[^@]*$", ""));
    }
    PGProperty.PASSWORD.set(properties, password);
    PGProperty.APPLICATION_NAME.set(properties, "baton sync");
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    PGProperty.SOCKET_FACTORY.set(properties, ProbingSockets.class.getName());
  }

  Connection connect() throws SQLException {
    return new Driver().connect(jdbcUrl, properties);
  }
}
