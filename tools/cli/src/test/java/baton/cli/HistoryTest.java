package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.state.StateKey;
import baton.server.archive.LogPast;
import baton.server.archive.LogReader;
import baton.server.archive.Past;
import baton.server.filelog.FileLogView;
import baton.server.history.Allowance;
import baton.server.history.EntityHistory;
import baton.server.history.RequestReplay;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.testkit.Testkit;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.event.MethodEntryEvent;
import com.sun.jdi.event.VMDeathEvent;
import com.sun.jdi.request.MethodEntryRequest;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code baton history} and {@code baton replay}, against the replies that clients got. */
@Tag("processes")
@Timeout(600)
class HistoryTest {
  private static final String[] KEEPING = {
    "--set", "keepFeedSeconds=3600", "--set", "snapshotMillis=50"
  };

  private record Printed(int status, List<JsonNode> lines, String errors) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final List<JsonNode> replies = new ArrayList<>();
  private Path data;

  @BeforeEach
  void nameFolders() {
    data = folder.resolve("data");
  }

  @Test
  void theLogAndABackupShowEveryChangeAcrossKillsAndADeploy() throws Exception {
    for (String version : List.of("one", "one", "two")) {
      try (DevProcess dev = start(version, KEEPING)) {
        addMany(dev, 12);
      }
    }
    Path backup = folder.resolve("backup");
    assertThat(run("backup", "--log", data, "-o", backup).status()).isZero();

    Printed fromLog = run("history", "Tally/k1", "--log", data);

    List<JsonNode> committed =
        replies.stream()
            .filter(reply -> reply.path("id").asText().startsWith("k1:"))
            .filter(reply -> reply.path("status").asText().equals("committed"))
            .toList();
    assertThat(fromLog.errors()).contains("the cluster's beginning");
    assertThat(fromLog.lines()).hasSameSizeAs(committed);
    JsonNode before = new ObjectMapper().nullNode();
    for (int i = 0; i < committed.size(); i++) {
      JsonNode line = fromLog.lines().get(i);
      for (String field : List.of("id", "position", "result")) {
        assertThat(line.path(field)).isEqualTo(committed.get(i).path(field));
      }
      assertThat(line.path("workflow").asText()).isEqualTo("Tally.add");
      assertThat(line.at("/entities/0/before")).isEqualTo(before);
      before = line.at("/entities/0/after");
      assertThat(before.path("seen").get(i)).isEqualTo(line.at("/args/1"));
    }
    assertThat(run("history", "Tally/k1", "--backup", backup)).isEqualTo(fromLog);
  }

  @Test
  void aReplayGivesTheFirstReplyAndSoDoesItsFileWithoutTheLog() throws Exception {
    try (DevProcess dev = start("one", KEEPING)) {
      addMany(dev, 8);
    }
    Path file = folder.resolve("request");

    for (String id : List.of("k0:0", "k2:3", "k1:7")) {
      JsonNode first =
          replies.stream()
              .filter(each -> each.path("id").asText().equals(id))
              .findAny()
              .orElseThrow();
      JsonNode again = run("replay", id, "--log", data, "--save", file).lines().getFirst();

      for (String field : List.of("position", "status", "result", "error")) {
        assertThat(again.path(field)).isEqualTo(first.path(field));
      }
      assertThat(run("replay", "--file", file).lines()).containsExactly(again);
    }
    Testkit kit = Testkit.before(file);
    assertThat(kit.state()).containsOnlyKeys("Tally/k1");
    Path next = Tallies.writeSource(folder.resolve("next"), "two");
    Path source = next.resolve("Tally.java");
    Files.writeString(
        source, Files.readString(source).replace("return seen.size();", "return -seen.size();"));
    var _ = kit.deploy(next);
    assertThat(kit.runSaved().json()).isEqualTo("-7");
    assertThat(Testkit.before(file).runSaved().json()).isEqualTo("7");
    assertThat(run("replay", "k9:9", "--log", data).errors()).contains("No request has that ID");
    assertThat(run("history", "Wallet/a", "--log", data).errors())
        .contains("no entity class Wallet");
    assertThat(run("replay", "--file", Files.writeString(file, "{}")).errors())
        .contains("was not written by");
  }

  @Test
  void nothingThatWasPurgedIsShownAndTheAnswerSaysWhereItEnds() throws Exception {
    int port = FreePorts.run(1);
    Path application = Tallies.writeSource(folder.resolve("app"), "one");
    try (DevProcess dev = new DevProcess(port, application, data, KEEPING)) {
      addMany(dev, 1);
      dev.call(List.of(DevProcess.request("old", "Tally", "note", "k0", "someone@example.org")));
      dev.call(List.of(DevProcess.request("erase", "Tally", "note", "k0", "")));
      assertThat(run("history", "Tally/k0", "--log", data).lines().toString()).contains("someone@");
      assertThat(dev.get("/v1/admin/history/Tally?key=k0").path("requests"))
          .containsExactlyElementsOf(run("history", "Tally/k0", "--log", data).lines());

      assertThat(Commands.run("purge", "--url", "http://127.0.0.1:" + port).status()).isZero();
      dev.call(List.of(DevProcess.request("new", "Tally", "note", "k0", "other")));

      Printed history = run("history", "Tally/k0", "--log", data);
      assertThat(history.lines())
          .extracting(line -> line.path("id").asText())
          .containsExactly("new");
      assertThat(history.errors()).contains("This reaches back to position");
      assertThat(run("replay", "old", "--log", data).status()).isOne();
    }
  }

  @Test
  void aDebuggerStopsInThatRequestAndInNoOther() throws Exception {
    try (DevProcess dev = start("one", KEEPING)) {
      addMany(dev, 3);
    }
    int port = FreePorts.run(1);
    Path output = folder.resolve("output");
    Process command =
        Commands.start(output, List.of("replay", "k1:2", "--log", data, "--debug", port));
    try {
      VirtualMachine debugged = attachTo(port);
      MethodEntryRequest entries = debugged.eventRequestManager().createMethodEntryRequest();
      entries.addClassFilter("Tally");
      entries.enable();
      List<String> arguments = new ArrayList<>();
      for (boolean isOver = false; !isOver; ) {
        EventSet events = debugged.eventQueue().remove();
        for (Event event : events) {
          isOver |= event instanceof VMDeathEvent;
          if (event instanceof MethodEntryEvent entry && entry.method().name().equals("take")) {
            arguments.add(entry.thread().frame(0).getArgumentValues().toString());
          }
        }
        events.resume();
      }

      assertThat(arguments).containsExactly("[2, 1]");
      assertThat(command.waitFor()).isZero();
      assertThat(Files.readString(output)).contains("\"result\":3");
    } finally {
      command.destroy();
    }
  }

  @Test
  void wakesAnswersAndMigrationsAreShownAlsoAfterARestore() throws Exception {
    int port = FreePorts.run(1);
    Path application = Tallies.writeSource(folder.resolve("app"), "one");
    try (DevProcess dev = new DevProcess(port, application, data, KEEPING)) {
      addMany(dev, 2);
      dev.call(List.of(DevProcess.request("open", "Hold", "open", "h", 3_600_000)));
      dev.call(List.of(DevProcess.request("pay", "Hold/h", "pay")));
      String effect = history("Hold/h").getLast().at("/entities/0/after/$effects/0/id").asText();
      String url = "http://127.0.0.1:" + port;
      assertThat(run("answer", "Hold/h", effect, "\"thanks\"", "--url", url).status()).isZero();
      dev.call(List.of(DevProcess.request("hurry", "Hold/h", "hurry")));
      Await.until(() -> history("Hold/h").getLast().at("/entities/0/after").isNull());
    }
    List<JsonNode> hold = history("Hold/h");
    assertThat(hold)
        .extracting(line -> line.path(line.has("kind") ? "kind" : "workflow").asText())
        .containsExactly("Hold.open", "Hold.pay", "answer", "Hold.hurry", "wake");
    for (JsonNode line : hold) {
      assertThat(run("replay", line.path("id").asText(), "--log", data).lines())
          .containsExactly(line);
    }

    Path tally = application.resolve("Tally.java");
    Files.writeString(
        tally,
        Files.readString(tally)
            .replace(
                "void setEmail",
                "long count; @Migration(2) private void countAll() { count = seen.size(); } void setEmail"));
    try (DevProcess dev = new DevProcess(application, data, KEEPING)) {
      Await.until(() -> history("Tally/k1").getLast().path("kind").asText().equals("rewrite"));
      addMany(dev, 1);
    }
    List<JsonNode> tallies = history("Tally/k1");
    assertThat(tallies)
        .extracting(line -> line.at("/entities/0/after").toString())
        .containsExactly(
            "{\"email\":\"\",\"seen\":[0]}",
            "{\"email\":\"\",\"seen\":[0,1]}",
            "{\"count\":2,\"email\":\"\",\"seen\":[0,1]}",
            "{\"count\":2,\"email\":\"\",\"seen\":[0,1,2]}");

    Path backup = folder.resolve("backup");
    assertThat(run("backup", "--log", data, "-o", backup).status()).isZero();
    data = folder.resolve("restored");
    Object position = tallies.getLast().path("position");
    assertThat(run("restore", backup, "--log", data, "--to-position", position).status()).isZero();
    try (DevProcess dev = new DevProcess(application, data, KEEPING)) {
      dev.call(List.of(DevProcess.request("later", "Tally", "add", "k1", 9, 1)));
    }
    JsonNode later = history("Tally/k1").getLast();
    assertThat(later.at("/entities/0/before")).isEqualTo(tallies.getLast().at("/entities/0/after"));
    assertThat(later.at("/entities/0/after/seen").toString()).isEqualTo("[0,1,2,9]");
    assertThat(run("history", "Tally/k1", "--log", data).errors())
        .contains("Those before a restore need --backup");
  }

  @Test
  void aWorkerLeavesAHeavyRequestToTheCommand() throws Exception {
    Path application = Tallies.writeSource(folder.resolve("app"), "one");
    Path tally = application.resolve("Tally.java");
    Files.writeString(
        tally,
        Files.readString(tally)
            .replace("email = next;", "email = next + new long[3_000_000].length;"));
    try (DevProcess dev = new DevProcess(application, data, KEEPING)) {
      addMany(dev, 1);
      dev.call(List.of(DevProcess.request("heavy", "Tally", "note", "k0", "n")));

      assertThat(dev.get("/v1/admin/history/Tally?key=k0").toString())
          .contains("more than a worker can spare");
      assertThat(history("Tally/k0").getLast().at("/entities/0/after/email").asText())
          .isEqualTo("n3000000");
      assertThat(dev.get("/v1/admin/history/Tally?key=k1").path("requests")).hasSize(1);
    }
  }

  @Test
  void aRerunThatDiffersFromTheFirstRunIsRefused() throws Exception {
    try (DevProcess dev = start("one", KEEPING)) {
      addMany(dev, 3);
    }
    // It gives the same replies, so only what it writes tells.
    Path other = Tallies.writeSource(folder.resolve("other"), "one");
    Path tally = other.resolve("Tally.java");
    Files.writeString(tally, Files.readString(tally).replace("from + i", "from + i + 1"));
    Path jar = folder.resolve("other.jar");
    assertThat(run("compile", other, "-o", jar).status()).isZero();
    Program program = Programs.load(Files.readAllBytes(jar));

    try (FileLogView log = new FileLogView(data.resolve("log"))) {
      Past real = new LogPast(new LogReader(log, Duration.ofSeconds(20)));
      Past altered =
          (Past)
              Proxy.newProxyInstance(
                  Past.class.getClassLoader(),
                  new Class<?>[] {Past.class},
                  (_, method, arguments) ->
                      method.getName().equals("programAt")
                          ? program
                          : method.invoke(real, arguments));
      List<String> lines = new ArrayList<>();
      StateKey entity = new StateKey("Tally", "k1");

      assertThatThrownBy(
              () -> EntityHistory.write(altered, entity, Allowance.ofACommand(), lines::add))
          .hasMessageContaining("other results than they first did");
      assertThatThrownBy(() -> RequestReplay.find(altered, "k1:2", Allowance.ofACommand()))
          .hasMessageContaining("other results than they first did");
      assertThat(lines).isEmpty();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aClusterUnderLoadShowsEveryChangeAcrossTheLossOfAWorker() throws Exception {
    Path application = Tallies.writeSource(folder.resolve("app"), "one");
    Files.writeString(
        application.resolve("Purse.java"),
        """
        import baton.*;
        public class Purse extends Entity {
          long cents;
          Purse(String key) { super(key); }
          long add(long more) { return cents += more; }
          static Purse of(String key) { return Entity.find(Purse.class, key).orElseGet(() -> new Purse(key)); }
          @Workflow public static long[] pay(String from) {
            long fee = 1 + of("shop").add(0) % 5;
            return new long[] {of(from).add(-fee), of("shop").add(fee)};
          }
        }
        """);
    Path cluster = folder.resolve("cluster");
    try (ClusterProcesses nodes = new ClusterProcesses(application, cluster)) {
      nodes.up("--", "--set", "keepFeedSeconds=3600", "--set", "snapshotMillis=100");
      for (int round = 0; round < 60; round++) {
        List<JsonNode> post = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
          post.add(
              DevProcess.request(
                  "p" + i % 150 + ":" + round + ":" + i, "Purse", "pay", "p" + i % 150));
        }
        var answered = ForkJoinPool.commonPool().submit(() -> nodes.call(post));
        if (round == 30) {
          nodes.kill("worker-1");
        }
        answered.get().forEach(replies::add);
      }
      replies.sort(Comparator.comparingLong(reply -> reply.path("position").asLong()));

      for (String key : List.of("p7", "p149", "shop")) {
        int place = key.equals("shop") ? 1 : 0;
        assertThat(run("history", "Purse/" + key, "--log", nodes.log()).lines())
            .extracting(line -> line.path("id") + " " + line.at("/entities/0/after/cents"))
            .containsExactlyElementsOf(
                replies.stream()
                    .filter(reply -> place == 1 || reply.path("id").asText().startsWith(key + ":"))
                    .map(reply -> reply.path("id") + " " + reply.path("result").get(place))
                    .toList());
      }
    }
  }

  private List<JsonNode> history(String entity) throws Exception {
    Printed printed = run("history", entity, "--log", data);
    assertThat(printed.status()).as("%s", printed.errors()).isZero();
    return printed.lines();
  }

  private static VirtualMachine attachTo(int port) throws Exception {
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(each -> each.transport().name().equals("dt_socket"))
            .findAny()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(Integer.toString(port));
    while (true) {
      try {
        return connector.attach(arguments);
      } catch (ConnectException _) {
        Await.pause(); // The test's timeout ends this.
      }
    }
  }

  private DevProcess start(String version, String... flags) throws Exception {
    return new DevProcess(Tallies.writeSource(folder.resolve("app"), version), data, flags);
  }

  /** Each round adds to three tallies, and every seventh aborts. */
  private void addMany(DevProcess dev, int rounds) throws Exception {
    for (int i = 0; i < rounds; i++) {
      int round = replies.size() / 3;
      dev.call(
              Stream.of("k0", "k1", "k2")
                  .map(key -> DevProcess.request(key + ":" + round, "Tally", "add", key, round, 1))
                  .toList())
          .forEach(replies::add);
      if (round % 4 == 1) {
        var _ = dev.get("/v1/admin/entities/Tally"); // It waits for a snapshot.
      }
    }
  }

  private static Printed run(Object... arguments) throws Exception {
    StringWriter out = new StringWriter();
    StringWriter errors = new StringWriter();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(errors, true))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    List<JsonNode> lines = new ArrayList<>();
    for (String line : out.toString().lines().toList()) {
      lines.add(new ObjectMapper().readTree(line));
    }
    return new Printed(status, lines, errors.toString());
  }
}
