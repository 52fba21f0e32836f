package baton.cli;

import static baton.cli.DevProcess.request;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.cli.sync.DatabaseUrl;
import baton.cli.sync.SqlSync;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.archive.LogReader;
import baton.server.filelog.FileLogView;
import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code baton sync}, into a real PostgreSQL. */
@Tag("processes")
@Timeout(600)
class SyncTest {
  private static final String[] QUICK = {"--set", "snapshotMillis=50"};

  /** {@code «old¦new»} is an edit. */
  private static final String SHOP =
      """
      import baton.*;
      import java.util.*;
      public class Shop {
        record Entry(long cents, String note) {}
        static final Index<Entry> LEDGER = Index.named("ledger");
        public static class Purse extends Entity implements Deletable {
          «long cents;¦@Renamed("cents") long balance; boolean isRich;»
          Purse(String key) { super(key); }
          «¦@Migration(2) private void grade() { isRich = balance > 100; }»
          long add(long more) { return «cents¦balance» += more; }
          @Workflow public void close() { delete(); }
        }
        public static class Note extends Entity {
          record Text(String «words¦body») { «¦@Migration(2) Text(String words, Migration m) { this(words + "!"); }» }
          final Text text;
          Note(String key) { super(key); text = new Text(key); }
        }
        public static class Quiet extends Entity { Quiet(String key) { super(key); } }
        static Purse of(String key) { return Entity.find(Purse.class, key).orElseGet(() -> new Purse(key)); }
        @Workflow public static long pay(String from, long cents) {
          of(from).add(-cents);
          LEDGER.of(from).put(Request.id(), new Entry(cents, "paid"));
          return of("shop").add(cents);
        }
        @Workflow public static void note(String key) { new Note(key); new Quiet(key); }
        @Workflow public static void fill(String group, int from, int count) {
          for (int i = from; i < from + count; i++) LEDGER.of(group).put(i, new Entry(i, "filled"));
        }
        @Workflow public static void take(String group, int count) { LEDGER.of(group).all().take(count); }
      }
      """;

  private static final String ODD =
      """
      import baton.*;
      import java.math.*;
      import java.time.*;
      import java.util.*;
      public class Odd extends Entity implements Timed {
        enum Size { S, L }
        record Part(Instant at, Size size, BigDecimal price) {}
        static final Index<Part> PARTS = Index.named("par'ts\\"; --\\\\");
        static final Index<Long> COUNTS = Index.named("entries");
        String key, xmin;
        Map<String, String> notes;
        Optional<Long> some = Optional.of(7L);
        Instant never = Instant.MAX, then = Instant.parse("2031-05-06T09:30:00Z");
        LocalDate first = LocalDate.MIN;
        BigDecimal huge = new BigDecimal("1e999999"), price = new BigDecimal("1.50");
        List<BigDecimal> prices = List.of(huge, price);
        double ratio = Double.NaN;
        Size size = Size.L;
        Odd self = this;
        UUID id = new UUID(1, 2);
        transient String secret = "hidden";
        int aVeryLongNameOfAFieldThatPostgresWouldCutAfterSixtyThreeBytesOrSo1 = 1;
        int aVeryLongNameOfAFieldThatPostgresWouldCutAfterSixtyThreeBytesOrSo2 = 2;
        Odd(String text) {
          super(text);
          xmin = text;
          notes = Map.of(text, text);
          wakeAt(Instant.parse("2131-01-01T00:00:00Z"));
          PARTS.of(text).put(List.of(text, 1), new Part(never, size, price));
          COUNTS.put(text, 5L);
        }
        public void wake() {}
        @Workflow public static void add(int[] characters) {
          StringBuilder text = new StringBuilder();
          for (int each : characters) text.append((char) each);
          new Odd(text.toString());
        }
      }
      """;

  private static final String CARD =
      """
      import baton.*;
      import java.math.*;
      import java.time.*;
      public class Card extends Entity {
        record Use(int cents«¦, int bonus») { «¦@Migration(2) Use(int cents) { this(cents, 0); }» }
        static final Index<Use> USES = Index.named("uses");
        static final Index<LocalDateTime> ENDS = Index.named("ends");
        «int¦long» cents = 100;
        «¦int bonus = 5;»
        BigInteger serial = BigInteger.TEN.pow(400);
        LocalDateTime end = LocalDate.of(2027, 12, 31).atTime(LocalTime.MAX);
        Card(String key) { super(key); USES.put(key, new Use(1«¦, 2»)); ENDS.put(key, end); }
        @Workflow public static void issue(String key) { new Card(key); }
      }
      """;

  private static PostgresServer postgres;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Path data;
  private int requestCount;
  private Process following;

  @BeforeAll
  static void startPostgres() throws Exception {
    postgres = new PostgresServer();
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    if (postgres != null) {
      postgres.close();
    }
  }

  @BeforeEach
  void clear() throws Exception {
    data = folder.resolve("data");
    postgres.query("DROP SCHEMA IF EXISTS baton CASCADE");
  }

  @AfterEach
  void killSync() {
    if (following != null) {
      following.destroyForcibly().onExit().join();
    }
  }

  @Test
  void anyTextAndAnyValueArrive() throws Exception {
    StringBuilder wide = new StringBuilder();
    IntStream.range(0, 1_000).forEach(i -> wide.append((char) (0x4e00 + i * 7919 % 20_000)));
    String quotes = "'); DROP TABLE x; \\N\t\n\r\\.\"😀";
    List<String> texts =
        List.of("ann", "Bob \ud83d", "Cy\0", "Cy\ufffd0000", quotes, wide + "a", wide + "b");
    try (DevProcess dev = new DevProcess(application("Odd", ODD), data, QUICK)) {
      for (String text : texts) {
        commit(dev, "Odd", "add", text.chars().toArray());
      }
      syncOnce();
    }

    List<String> shown =
        List.of(
            "ann",
            "Bob \ufffdD83D",
            "Cy\ufffd0000",
            "Cy\ufffdFFFD0000",
            quotes,
            wide + "a",
            wide + "b");
    assertThat(postgres.query("SELECT xmin_ FROM baton.\"Odd\" WHERE notes ->> xmin_ = xmin_"))
        .containsExactlyInAnyOrderElementsOf(shown);
    assertThat(postgres.query("SELECT key FROM baton.\"Odd\" WHERE length(xmin_) < 100"))
        .containsExactlyInAnyOrderElementsOf(shown.subList(0, 5));
    assertThat(postgres.query("SELECT * FROM baton.\"Odd\" WHERE key = 'ann'"))
        .containsExactly(
            "ann|1|2|-infinity|NaN|00000000-0000-0001-0000-000000000002|null|infinity|{\"ann\": \"ann\"}|1.50"
                + "|[\"1E+999999\", 1.50]|NaN|Odd/ann|L|7|2031-05-06 09:30:00+00|ann|2131-01-01 00:00:00+00|null");
    assertThat(postgres.query("SELECT pg_typeof(\"some\"), pg_typeof(\"then\") FROM baton.\"Odd\""))
        .containsOnly("bigint|timestamp with time zone");
    assertThat(postgres.query("SELECT * FROM baton.\"index_par'ts\"\"; --\\\""))
        .hasSameSizeAs(texts)
        .contains("Cy\ufffd0000|Cy\ufffd0000, 1|infinity|1.50|L");
    assertThat(postgres.query("SELECT sum(value) FROM baton.index_entries_")).containsExactly("35");
  }

  @Test
  void itFollowsDeletionsIndexesAndDeploysAndKeepsWhatUsersHaveAdded() throws Exception {
    try (DevProcess dev = new DevProcess(shop("$1"), data, QUICK)) {
      commit(dev, "Shop", "pay", "ann", 150);
      commit(dev, "Shop", "pay", "bob", 5);
      commit(dev, "Shop", "note", "hi");
      startSync(data);
      await(commit(dev, "Shop", "fill", "big", 0, 1_000));
      postgres.query("CREATE VIEW baton.mine AS SELECT key FROM baton.\"Purse\"");
      for (int from = 1_000; from < 20_000; from += 1_000) {
        commit(dev, "Shop", "fill", "big", from, 1_000);
      }
      commit(dev, "Shop", "take", "big", 1_000);
      commit(dev, "Shop", "take", "bob", 1);
      await(commit(dev, "Purse/bob", "close"));

      assertThat(postgres.query("SELECT * FROM baton.\"Purse\" ORDER BY key"))
          .containsExactly("ann|-150", "shop|155");
      assertThat(
              postgres.query(
                  "SELECT \"group\", count(*), sum(cents) FROM baton.index_ledger GROUP BY 1 ORDER BY 1"))
          .containsExactly("ann|1|150", "big|19000|" + IntStream.range(1_000, 20_000).sum());
      assertThat(postgres.query("SELECT key FROM baton.index_nodes WHERE \"group\" = 'bob'"))
          .isEmpty();
    }

    try (DevProcess dev = new DevProcess(shop("$2"), data, QUICK)) {
      await(commit(dev, "Shop", "pay", "cy", 1));
      assertThat(postgres.query("SELECT key, balance, \"isRich\" FROM baton.\"Purse\" ORDER BY 1"))
          .containsExactly("ann|-150|f", "cy|-1|f", "shop|156|t");
      assertThat(postgres.query("SELECT * FROM baton.\"Note\""))
          .containsExactly("hi|{\"body\": \"hi!\"}");
      assertThat(postgres.query("SELECT * FROM baton.mine")).hasSize(3);
      Await.until(() -> syncOutput().contains("Loaded Note, Purse anew"));
    }
  }

  @Test
  void aLargeNumberAndTheEndOfADayStayWhatTheyAre() throws Exception {
    try (DevProcess dev = new DevProcess(card("$1"), data, QUICK)) {
      commit(dev, "Card", "issue", "a");
      syncOnce();
    }

    assertThat(postgres.query("SELECT serial = 1e400, \"end\" FROM baton.\"Card\""))
        .containsExactly("t|2027-12-31 23:59:59.999999");
    assertThat(postgres.query("SELECT value FROM baton.index_ends"))
        .containsExactly("2027-12-31 23:59:59.999999");
  }

  @Test
  void separatorsWithinThePartsOfAGroupOrAKeyAreEscaped() throws Exception {
    String source =
        """
        import baton.*;
        import java.util.List;
        public class Sales {
          static final Index<Long> SALES = Index.named("sales");
          @Workflow public static void add(String a, String b) {
            SALES.of(a).of(b).put(List.of(a, b), 1L);
            SALES.of(a).put(b, 1L);
          }
        }
        """;
    try (DevProcess dev = new DevProcess(application("Sales", source), data, QUICK)) {
      commit(dev, "Sales", "add", "a/b, c", "d");
      commit(dev, "Sales", "add", "a", "b, c/d");
      syncOnce();
    }

    assertThat(postgres.query("SELECT \"group\", key FROM baton.index_sales"))
        .containsExactlyInAnyOrder(
            "a\\/b\\, c/d|a\\/b\\, c, d", "a/b\\, c\\/d|a, b\\, c\\/d", "a/b, c|d", "a|b, c/d");
  }

  @Test
  void aSnapshotFromBeforeADeployGetsItsOwnValuesOrAnErrorEvenIfTheSyncIsKilled() throws Exception {
    try (DevProcess dev = new DevProcess(card("$1"), data, QUICK)) {
      commit(dev, "Card", "issue", "a");
      syncOnce();
    }
    try (DevProcess dev = new DevProcess(card("$2"), data, QUICK);
        Connection earliest = newReport()) {
      long position = commit(dev, "Card", "issue", "b");
      startSync(data);
      Await.until(() -> syncOutput().matches("(?s).*(older transactions|anew).*"));
      try (Connection ofWidened = newReport();
          Connection ofAdded = newReport();
          Connection ofView = newReport()) {
        assertThat(PostgresServer.query(earliest, "SELECT sum(cents) FROM baton.\"Card\""))
            .containsExactly("100");
        earliest.commit();
        await(position);

        assertThat(PostgresServer.query(ofWidened, "SELECT key, cents FROM baton.\"Card\""))
            .containsExactly("a|100");
        ofWidened.commit();
        killSync();
        startSync(data);
        Await.until(() -> syncOutput().contains("older transactions"));
        assertThatThrownBy(() -> PostgresServer.query(ofView, "SELECT bonus FROM baton.index_uses"))
            .hasMessageContaining("a deploy has changed this view");
        assertThatThrownBy(() -> PostgresServer.query(ofAdded, "SELECT bonus FROM baton.\"Card\""))
            .hasMessageContaining("does not exist");
      }

      await(commit(dev, "Card", "issue", "c"));
      assertThat(postgres.query("SELECT sum(cents), sum(bonus) FROM baton.\"Card\""))
          .containsExactly("300|15");
      assertThat(postgres.query("SELECT sum(bonus) FROM baton.index_uses")).containsExactly("4");
    }
  }

  @Test
  void aDeployKeepsUsersIndexesGrantsAndViewsOrStops() throws Exception {
    postgres.query("CREATE ROLE analyst; CREATE PUBLICATION everything FOR ALL TABLES");
    try (DevProcess dev = new DevProcess(card("$1"), data, QUICK)) {
      commit(dev, "Card", "issue", "a");
      syncOnce();
    }
    postgres.query(
        """
        CREATE INDEX by_cents ON baton."Card" (cents); ALTER TABLE baton."Card" ADD CHECK (cents > 0), ALTER cents SET NOT NULL;
        GRANT SELECT (cents) ON baton."Card" TO analyst; GRANT SELECT ON baton.index_uses TO analyst;
        CREATE VIEW baton.revenue AS SELECT sum(cents) FROM baton.index_uses;
        CREATE VIEW baton.narrow AS SELECT cents FROM baton."Card"
        """);
    try (DevProcess dev = new DevProcess(card("$2"), data, QUICK)) {
      commit(dev, "Card", "issue", "b");
      String columns =
          "SELECT attname FROM pg_attribute WHERE attrelid = 'baton.\"Card\"'::regclass";
      List<String> before = postgres.query(columns);
      assertThat(runOnce().errors()).contains("view baton.narrow");
      assertThat(postgres.query(columns)).containsExactlyInAnyOrderElementsOf(before);
      postgres.query("DROP VIEW baton.narrow");
      syncOnce();
    }

    assertThatThrownBy(() -> postgres.query("UPDATE baton.\"Card\" SET cents = NULL"))
        .hasMessageContaining("not-null");
    assertThat(
            postgres.query(
                """
                SELECT to_regclass('baton.by_cents') IS NOT NULL,
                  EXISTS (SELECT FROM pg_constraint WHERE conname = 'Card_cents_check'),
                  has_column_privilege('analyst', 'baton."Card"', 'cents', 'SELECT'),
                  has_table_privilege('analyst', 'baton.index_uses', 'SELECT'), * FROM baton.revenue
                """))
        .containsExactly("t|t|t|t|2");

    postgres.query("CREATE INDEX by_bonus ON baton.\"Card\" (bonus); DROP PUBLICATION everything");
    Path renamed =
        application(
            "Card",
            edited(CARD, "$2").replace("int bonus = 5", "@Renamed(\"bonus\") int extra = 5"));
    try (DevProcess dev = new DevProcess(renamed, data, QUICK)) {
      commit(dev, "Card", "issue", "c");
      assertThat(runOnce().errors()).contains("index baton.by_bonus");
      postgres.query("DROP INDEX baton.by_bonus");
      syncOnce();
    }
    assertThat(postgres.query("SELECT sum(extra) FROM baton.\"Card\"")).containsExactly("15");
  }

  @Test
  void aUniqueValueMayChangeHands() throws Exception {
    try (DevProcess dev = new DevProcess(shop("$1"), data, QUICK)) {
      swapUniqueValuesAfterASync(dev);
      syncOnce();
    }

    assertThat(postgres.query("SELECT * FROM baton.\"Purse\" ORDER BY key"))
        .containsExactly("ann|-2", "bob|-1", "shop|3");
  }

  @Test
  void thatStopsTheSyncRatherThanChangeATableThatRefersToIt() throws Exception {
    try (DevProcess dev = new DevProcess(shop("$1"), data, QUICK)) {
      swapUniqueValuesAfterASync(dev);
      postgres.query(
          """
          CREATE TABLE baton.mine (cents bigint REFERENCES baton."Purse" (cents) ON UPDATE CASCADE ON DELETE CASCADE);
          INSERT INTO baton.mine VALUES (3)
          """);
      assertThat(runOnce().errors()).contains("duplicate key");
      assertThat(postgres.query("SELECT * FROM baton.mine")).containsExactly("3");

      postgres.query("DROP TABLE baton.mine");
      String url = postgres.urlFor("admin");
      var reload = Commands.run("sync", "--log", data, "--to", url, "--once", "--replace");
      assertThat(reload.status()).as("%s", reload.errors()).isZero();
    }

    assertThat(postgres.query("SELECT * FROM baton.\"Purse\" ORDER BY key"))
        .containsExactly("ann|-2", "bob|-1", "shop|3");
  }

  private void swapUniqueValuesAfterASync(DevProcess dev) throws Exception {
    commit(dev, "Shop", "pay", "ann", 1);
    commit(dev, "Shop", "pay", "bob", 2);
    syncOnce();
    postgres.query("CREATE UNIQUE INDEX ON baton.\"Purse\" (abs(cents))");
    postgres.query("ALTER TABLE baton.\"Purse\" ADD UNIQUE (cents), ALTER cents SET NOT NULL");
    commit(dev, "Shop", "pay", "ann", 1);
    commit(dev, "Shop", "pay", "bob", -1);
  }

  /** A transaction that has its snapshot, and has yet to touch a table of entities. */
  private static Connection newReport() throws SQLException {
    Connection report = postgres.connect();
    report.setAutoCommit(false);
    report.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    PostgresServer.query(report, "SELECT position FROM baton.sync_position");
    return report;
  }

  @Test
  void aCopyThatTheLogHasLeftBehindIsLoadedAnew() throws Exception {
    int port = FreePorts.run(1);
    try (DevProcess dev = new DevProcess(port, shop("$1"), data, QUICK)) {
      commit(dev, "Shop", "pay", "ann", 3);
      syncOnce();
      commit(dev, "Purse/ann", "close");
      commit(dev, "Shop", "take", "ann", 1);
      commit(dev, "Shop", "fill", "big", 0, 1_000);
      assertThat(Commands.run("purge", "--url", "http://127.0.0.1:" + port).status()).isZero();

      assertThat(syncOnce()).contains("anew");
      assertThat(postgres.query("SELECT * FROM baton.\"Purse\"")).containsExactly("shop|3");
      assertThat(postgres.query("SELECT \"group\", count(*) FROM baton.index_ledger GROUP BY 1"))
          .containsExactly("big|1000");
      assertThat(syncOnce()).isEmpty();
    }
  }

  @Test
  void mistakesAreRefusedAndShowNoPassword() throws Exception {
    for (String url :
        List.of(
            "postgresql://ann:hunter2@127.0.0.1/shop",
            "postgresql://127.0.0.1/shop?sslmode=require&password=hunter2",
            "mysql://127.0.0.1/hunter2",
            "hunter2 is no URL")) {
      Commands.Outcome outcome = Commands.run("sync", "--log", data, "--to", url);
      assertThat(outcome.status()).isNotZero();
      assertThat(outcome.errors()).contains("--to").doesNotContain("hunter2");
    }

    try (DevProcess dev = new DevProcess(shop("$1"), data, QUICK)) {
      commit(dev, "Shop", "pay", "ann", 3);
      postgres.query("CREATE SCHEMA baton; CREATE TABLE baton.\"Purse\" AS SELECT 'mine' AS key");
      assertThat(runOnce().errors()).contains("already exists");
      assertThat(postgres.query("SELECT * FROM baton.\"Purse\"")).containsExactly("mine");
      postgres.query("DROP TABLE baton.\"Purse\"");
      syncOnce();
    }
    data = folder.resolve("other");
    try (DevProcess dev = new DevProcess(shop("$1"), data, QUICK)) {
      commit(dev, "Shop", "pay", "bob", 4);
      assertThat(runOnce().errors()).contains("another cluster");
      assertThat(postgres.query("SELECT key FROM baton.\"Purse\"")).contains("ann");

      postgres.query("CREATE ROLE clerk SUPERUSER LOGIN PASSWORD 'hunter2'");
      ProcessBuilder builder =
          Commands.builder(
              System.getProperty("java.class.path"),
              folder.resolve("sync.txt"),
              List.of(),
              List.of("sync", "--log", data, "--to", postgres.urlFor("clerk"), "--replace"));
      builder.environment().put("PGPASSWORD", "hunter2");
      following = builder.start();
      Await.until(() -> syncOutput().contains("anew"));
      assertThat(postgres.query("SELECT key FROM baton.\"Purse\"")).containsOnly("bob", "shop");
      syncOnce();
      commit(dev, "Shop", "pay", "bob", 4);
      assertThat(following.waitFor()).isOne();
      assertThat(syncOutput()).contains("has taken over").doesNotContain("hunter2");
    }
  }

  @Test
  void kestrelsRevenueReportCountsSalesAndRefunds() throws Exception {
    Path kestrel = Path.of(System.getProperty("baton.home"), "examples/kestrel/src/main");
    try (Stream<Path> sources = Files.list(kestrel.resolve("java/kestrel"))) {
      for (Path source : sources.toList()) { // This spares the test an issuer.
        String text = Files.readString(source).replace("Request.caller().subject()", "\"ann\"");
        Files.writeString(
            Files.createDirectories(folder.resolve("app/kestrel")).resolve(source.getFileName()),
            text);
      }
    }
    int port = FreePorts.run(1);
    try (DevProcess dev = new DevProcess(port, folder.resolve("app"), data, QUICK)) {
      commit(dev, "Setup", "buyer", "ann", List.of(1_000_000, 0), 100);
      for (String event : List.of("gig", "opera", "play")) {
        commit(dev, "Setup", "event", event, 1);
        commit(dev, "Setup", "sections", event, 0, 1);
      }
      commit(dev, "Checkout", "checkout", "ann", 0, "gig", 2);
      commit(dev, "Checkout", "checkout", "ann", 0, "gig", 3);
      commit(dev, "Checkout", "checkout", "ann", 1, "gig", 4); // It is declined.
      commit(dev, "Checkout", "checkout", "ann", 0, "opera", 4);
      commit(dev, "Checkout", "checkout", "ann", 0, "opera", 1);
      commit(dev, "Order/r" + (requestCount - 1), "cancel");

      String reservation = "Reservation/r" + requestCount;
      commit(dev, "Reservation", "reserve", "play", 1);
      commit(dev, reservation, "pay", "card");
      answer(dev, port, reservation, "{\"ok\":true,\"ref\":\"p\"}");
      sellByCard(dev, port, 2, "succeeded");
      String sale = sellByCard(dev, port, 4, "succeeded");
      Await.until(() -> dev.get("/v1/runs/" + sale).path("state").asText().equals("done"));
      commit(dev, sale, "refund");
      sellByCard(dev, port, 8, "declined");
      sellByCard(dev, port, 8, "pending");
      syncOnce();
    }
    assertThat(postgres.query(Files.readString(kestrel.resolve("sql/revenue.sql"))))
        .containsExactly("gig|2|5|70000|0", "opera|1|4|56000|14000", "play|2|3|42000|56000");
  }

  /** Returns the sale, once the provider has given that status. */
  private String sellByCard(DevProcess dev, int port, int seats, String status) throws Exception {
    String sale = "CardSale/r" + requestCount;
    commit(dev, "CardSale", "buy", "play", seats, "card");
    answer(dev, port, sale, "{\"id\":\"p\",\"status\":\"%s\"}".formatted(status));
    return sale;
  }

  private static void answer(DevProcess dev, int port, String run, String json) throws Exception {
    String effect = dev.get("/v1/admin/entities/" + run).findPath("$effects").at("/0/id").asText();
    var outcome = Commands.run("answer", run, effect, json, "--url", "http://127.0.0.1:" + port);
    assertThat(outcome.status()).as("%s", outcome.errors()).isZero();
  }

  @Test
  void itWaitsForALogThatFailsItsFirstRead() throws Exception {
    List<String> notes = new CopyOnWriteArrayList<>();
    try (DevProcess dev = new DevProcess(shop("$1"), data, QUICK);
        FileLogView view = new FileLogView(data.resolve("log"))) {
      commit(dev, "Shop", "pay", "ann", 4);
      InvocationHandler downUntilNoted =
          (_, method, arguments) -> {
            if (notes.isEmpty()) {
              throw new LogUnavailable("it is down");
            }
            try {
              return method.invoke(view, arguments);
            } catch (InvocationTargetException failed) {
              throw failed.getCause();
            }
          };
      Class<?>[] types = {Log.class};
      Log log = (Log) Proxy.newProxyInstance(Log.class.getClassLoader(), types, downUntilNoted);
      DatabaseUrl url = new DatabaseUrl(postgres.urlFor("admin"), null);
      SqlSync sync =
          new SqlSync(new LogReader(log, Duration.ZERO), url, "baton", false, notes::add);
      FutureTask<Void> follower =
          new FutureTask<>(
              () -> {
                sync.follow();
                return null;
              });
      Thread thread = Thread.ofPlatform().daemon().start(follower);
      try {
        Await.until(
            () -> follower.isDone() || notes.stream().anyMatch(note -> note.contains("anew")));
        assertThat(notes).first().asString().contains("waits for the log", "it is down");
        assertThat(follower).isNotDone();
      } finally {
        thread.interrupt();
        thread.join();
      }
    }
  }

  /** Whenever it is read, the copy must be the serial state at the position that it names. */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void theCopyIsAlwaysAtOnePositionThroughKillsOfTheSyncTheDatabaseAndAWorker() throws Exception {
    List<JsonNode> replies = new ArrayList<>();
    List<String> seen = new ArrayList<>();
    try (ClusterProcesses nodes = new ClusterProcesses(shop("$1"), folder.resolve("cluster"))) {
      nodes.up("--", QUICK[0], QUICK[1]);
      startSync(nodes.log());
      await(commit(nodes, "Shop", "pay", "p0", 0));
      for (int round = 1; round <= 60; round++) {
        List<JsonNode> post = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
          post.add(request("r" + requestCount++, "Shop", "pay", "p" + requestCount % 170, 1));
        }
        nodes.call(post).forEach(replies::add);
        if (round == 25) {
          postgres.stop();
          postgres.start();
        } else if (round == 35) {
          nodes.kill("worker-1");
        } else if (round % 20 == 10) {
          killSync();
          startSync(nodes.log());
        } else if (round % 5 == 4) {
          await(replies.getLast().path("position").asLong());
        }
        seen.addAll(
            postgres.query(
                """
                SELECT position, (SELECT cents FROM baton."Purse" WHERE key = 'shop'),
                    (SELECT -sum(cents) FROM baton."Purse" WHERE key <> 'shop'),
                    (SELECT sum(cents) FROM baton.index_ledger) FROM baton.sync_position
                """));
      }
    }

    replies.sort(Comparator.comparingLong(reply -> reply.path("position").asLong()));
    TreeMap<Long, Long> takings = new TreeMap<>();
    takings.put(-1L, 0L);
    replies.forEach(
        reply -> takings.put(reply.path("position").asLong(), reply.path("result").asLong()));
    for (String line : seen) {
      long position = Long.parseLong(line.substring(0, line.indexOf('|')));
      long cents = takings.floorEntry(position).getValue();
      assertThat(line).isEqualTo("%d|%d|%2$d|%2$d".formatted(position, cents));
    }
    assertThat(seen.stream().distinct()).hasSizeGreaterThan(10);
  }

  private Path shop(String edit) throws Exception {
    return application("Shop", edited(SHOP, edit));
  }

  private Path card(String edit) throws Exception {
    return application("Card", edited(CARD, edit));
  }

  private static String edited(String source, String edit) {
    return source.replaceAll("«([^¦]*)¦([^»]*)»", edit);
  }

  private Path application(String name, String source) throws Exception {
    Path sources = Files.createDirectories(folder.resolve("app"));
    Files.writeString(sources.resolve(name + ".java"), source);
    return sources;
  }

  /** Returns its position. */
  private long commit(WorkerEndpoint worker, String target, String method, Object... arguments)
      throws Exception {
    JsonNode reply =
        worker.call(List.of(request("r" + requestCount++, target, method, arguments))).get(0);
    assertThat(reply.path("status").asText()).as("%s", reply).isEqualTo("committed");
    return reply.path("position").asLong();
  }

  private Commands.Outcome runOnce() {
    return Commands.run("sync", "--log", data, "--to", postgres.urlFor("admin"), "--once");
  }

  /** Returns its notes. */
  private String syncOnce() {
    Commands.Outcome outcome = runOnce();
    assertThat(outcome.status()).as("%s", outcome.errors()).isZero();
    return outcome.errors();
  }

  private void startSync(Object log) throws Exception {
    following =
        Commands.start(
            folder.resolve("sync.txt"),
            List.of("sync", "--log", log, "--to", postgres.urlFor("admin")));
  }

  private String syncOutput() throws Exception {
    return Files.readString(folder.resolve("sync.txt"));
  }

  private void await(long position) throws Exception {
    Await.until(
        () -> {
          assertThat(following.isAlive()).as("%s", syncOutput()).isTrue();
          return postgres.query("SELECT to_regclass('baton.sync_position') IS NULL").contains("f")
              && postgres
                  .query("SELECT position >= %d FROM baton.sync_position".formatted(position))
                  .contains("t");
        });
  }
}
