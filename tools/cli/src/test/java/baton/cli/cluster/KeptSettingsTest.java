package baton.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.cli.FreePorts;
import baton.cli.Main;
import baton.command.UsageException;
import baton.server.net.PeerTls;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

@Tag("processes")
class KeptSettingsTest {
  @TempDir Path path;
  private ClusterFolder folder;

  @BeforeEach
  void create() throws IOException {
    folder = ClusterFolder.create(path.resolve("cluster"));
  }

  @Test
  void whatACommandLeavesOutIsAsBefore() throws IOException {
    String tokens = Files.writeString(path.resolve("tokens"), "t").toString();
    up("a:1,b:1", Map.of(), "--topic=shop", "--set", "maxBatchSize=9", "--call-token-file", tokens);
    KeptSettings resumed = up(null, Map.of("BATON_CALL_TOKEN", token("a-clients")));

    assertThat(resumed.workerFlags())
        .containsExactly("--call-token-file", tokens, "--set", "maxBatchSize=9", "--topic", "shop");
    assertThat(resumed.remoteLog()).contains(List.of("a:1", "b:1"));
  }

  @Test
  void anEffectIsKeptUntilThatOneIsGivenAnotherUrl() throws IOException {
    up(null, Map.of(), "--effect", "Charge=http://a/?k=1", "--effect=Mail=http://b/", "--open");
    up(null, Map.of(), "--effect", "Mail=http://c/", "--had-no-token");

    assertThat(up(null, Map.of()).workerFlags())
        .containsExactly(
            "--effect", "Charge=http://a/?k=1", "--effect", "Mail=http://c/", "--open");
    assertThat(up(null, Map.of(), "--open=false").workerFlags()).doesNotContain("--open");
  }

  @Test
  void aClassOfEffectKeepsItsSettingsAndAWrongOneChangesNothing(@TempDir Path elsewhere)
      throws IOException {
    String headers = "Refund=" + Files.writeString(elsewhere.resolve("headers"), "Key: tulip");
    up(
        null,
        Map.of(),
        "--effect=Refund=http://a/",
        "--effect-rate=Refund=9",
        "--effect-headers-file",
        headers);
    assertThatThrownBy(() -> up(null, Map.of(), "--effect-rate=Refund=fast"))
        .hasMessageContaining("a whole number");

    assertThat(up(null, Map.of()).workerFlags())
        .containsExactly(
            "--effect",
            "Refund=http://a/",
            "--effect-headers-file",
            headers,
            "--effect-rate",
            "Refund=9");
  }

  @Test
  void anotherHistoryOrACopySendsNoEffectUnlessItIsToldAgain() throws IOException {
    up(null, Map.of(), "--effect=Charge=http://a/");
    assertThatThrownBy(() -> up(null, Map.of(), "--topic=staging"))
        .hasMessageContaining("--effect Charge");

    folder.list(List.of(worker("worker")));
    ClusterFolder copy = ClusterFolder.create(path.resolve("copy"));
    copy.list(folder.nodes());
    Files.copy(folder.path().resolve(KeptSettings.FILE), copy.path().resolve(KeptSettings.FILE));
    folder = copy;
    assertThatThrownBy(() -> up(null, Map.of())).hasMessageContaining("--effect Charge");
    assertThat(up(null, Map.of(), "--effect=Charge=http://b/").workerFlags())
        .containsExactly("--effect", "Charge=http://b/");
  }

  @Test
  void aCopyUsesNoBucketUnlessItIsToldAgain() throws IOException {
    up(null, Map.of(), "--bucket=s3://state/a");
    folder.list(List.of(workerAt("worker-0", FreePorts.run(3))));
    ClusterFolder copy = ClusterFolder.create(path.resolve("copy"));
    copy.list(folder.nodes());
    Files.copy(folder.path().resolve(KeptSettings.FILE), copy.path().resolve(KeptSettings.FILE));
    folder = copy;

    assertThatThrownBy(() -> up(null, Map.of())).hasMessageContaining("--bucket");
    assertThat(errorsOf("cluster", "start", "worker-0", "--dir", folder.path().toString()))
        .contains("copy of a cluster that has a bucket");
    assertThat(up(null, Map.of(), "--bucket=s3://state/b").workerFlags())
        .containsExactly("--bucket", "s3://state/b");
  }

  @Test
  void aCopySendsNoEffectHoweverItIsStarted() throws IOException {
    up(null, Map.of(), "--effect=Charge=http://a/");
    folder.list(List.of(worker("worker", "--effect", "Charge=http://a/")));
    up(null, Map.of());
    Path original = Files.move(folder.path(), path.resolve("original"));
    folder = ClusterFolder.create(folder.path());
    try (Stream<Path> files = Files.list(original)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, folder.path().resolve(file.getFileName()));
      }
    }

    assertThatThrownBy(() -> up(null, Map.of())).hasMessageContaining("--effect Charge");
    assertThat(errorsOf("cluster", "start", "worker-0", "--dir", folder.path().toString()))
        .contains("copy of a cluster that sent effects");
    Files.delete(folder.path().resolve("cluster.json"));
    assertThatThrownBy(() -> up(null, Map.of())).hasMessageContaining("--effect Charge");
  }

  @Test
  void everyFlagIsKeptOrRefusedOrAppliesToOneCommand() {
    Set<String> refused =
        Set.of(
            "--name",
            "--address",
            "--dir",
            "--kafka",
            "--port",
            "--expect-workers",
            "--processes",
            "--process-number");
    for (String flag : flagsOf(Main.commandLine().getSubcommands().get("worker"))) {
      assertThat(
              KeptFlags.isKnown(flag)
                  || KeptFlags.isKnown(flag + " maxBatchSize")
                  || KeptFlags.ONCE.contains(flag))
          .as(flag)
          .isEqualTo(!refused.contains(flag));
    }
    assertThat(
            flagsOf(Main.commandLine().getSubcommands().get("cluster").getSubcommands().get("up")))
        .filteredOn(flag -> !KeptFlags.UP_FLAGS.contains(flag))
        .containsExactlyInAnyOrder("--log", "--dir", "--log-only", "--timeout");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--efect=Charge=http://a/",
        "--set=noSuchSetting=1",
        "--port=1",
        "--effect=Charge"
      })
  void aFlagThatNoWorkerWouldTakeIsRefusedAndNotKept(String flag) throws IOException {
    assertThatThrownBy(() -> up(null, Map.of(), flag)).isInstanceOf(UsageException.class);
    assertThat(up(null, Map.of()).workerFlags()).isEmpty();
  }

  @Test
  void theCommandsOwnFlagsAreKeptToo() throws IOException {
    KeptSettings first = up(null, Map.of());
    first.takeOwn(Map.of("--workers", "0", "--zone", "a,b,c", "--open", "true", "--timeout", "1"));
    first.save();

    assertThat(KeptSettings.of(folder).takeOwn(Map.of("--open", "false")))
        .isEqualTo(Map.of("--workers", "0", "--zone", "a,b,c"));
    assertThat(errorsOf("cluster", "up", "unused", "--dir=" + folder.path()))
        .contains("--workers must be");
  }

  @Test
  void aFolderOfVersion021KeepsTheEffectsThatItsWorkersHad() throws IOException {
    folder.list(List.of(worker("worker", "--listen", "0.0.0.0", "--effect", "Charge=http://a/")));
    writeSettings("{\"served\": \"true\"}");

    assertThat(up(null, Map.of()).workerFlags()).containsExactly("--effect", "Charge=http://a/");
    writeSettings("{\"format\": \"2\"}");
    assertThat(up(null, Map.of()).workerFlags()).as("its line was deleted").isEmpty();
  }

  @Test
  void aWorkerThatVersion021ListedIsNotStartedWithItsRemovedFlags() throws IOException {
    NodeEntry worker = worker("worker", "--log", "a:1", "--set=busyPollFactor=0");
    folder.list(List.of(worker));
    writeSettings("{\"served\": \"true\"}");

    assertThat(errorsOf("cluster", "start", "worker-0", "--dir=" + folder.path()))
        .contains("before Baton 0.3", "baton cluster up APP");
    assertThat(folder.nodes()).containsExactly(worker);
  }

  @Test
  void onlyAFolderOfVersion021IsKnownToHaveHadNoToken() throws IOException {
    folder.list(List.of(worker("worker", "--log", "a:1")));
    assertThat(KeptSettings.of(folder).take(null, List.of(), Map.of())).isEmpty();

    writeSettings("{\"served\": \"true\"}");
    assertThat(KeptSettings.of(folder).take(null, List.of(), Map.of()))
        .containsExactly("--had-no-token");
  }

  @Test
  void theFileIsReadAsEditorsSaveIt() throws IOException {
    writeSettings("\uFEFF{\r\n\t\"--topic\": \"shop\"\r\n}\r\n");

    assertThat(up(null, Map.of()).workerFlags()).containsExactly("--topic", "shop");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {~"--topic": "shop",~}              | line 3
          {~"--topic": "a"~"--listen": "b"}   | line 3
          {"--topic": "a",~"--topic": "b"}    | Duplicate field '--topic'
          {}~{"--topic": "shop"}              | line 2
          {~// "--topic": "shop"~}            | line 2
          {"--topik": "shop"}                 | --topik
          {"--topic": null}                   | --topic
          {"--call-token-file": ""}           | --call-token-file
          {"--log": "a:1,"}                   | --log
          {"--open": "no"}                    | --open
          null                                | JSON object
          ~                                   | No content
          """)
  void aFileThatCouldMeanSomethingElseIsRefusedWithItsCause(String text, String cause)
      throws IOException {
    writeSettings(text.replace('~', '\n'));

    assertThatThrownBy(() -> KeptSettings.of(folder))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll(KeptSettings.FILE, cause);
  }

  private void writeSettings(String text) throws IOException {
    Files.writeString(folder.path().resolve(KeptSettings.FILE), text);
  }

  private static List<String> flagsOf(CommandLine command) {
    return command.getCommandSpec().options().stream()
        .filter(option -> !option.usageHelp() && !option.versionHelp())
        .map(OptionSpec::longestName)
        .toList();
  }

  @Test
  void anotherHistoryIsRefusedWhileWorkersHoldThisOne() throws IOException {
    up("a:1,b:1", Map.of());
    Path store = Files.createDirectories(folder.dataOf("worker-0").resolve("store"));

    assertThatThrownBy(() -> up(null, Map.of(), "--topic", "new")).hasMessageContaining("baton");
    assertThatThrownBy(() -> up("c:1", Map.of())).hasMessageContaining("a:1,b:1");
    assertThat(up("b:1,c:1", Map.of()).remoteLog()).contains(List.of("b:1", "c:1"));
    Files.delete(store);
    up(null, Map.of(), "--topic", "new");
    assertThat(up(null, Map.of()).workerFlags()).containsExactly("--topic", "new");
  }

  @Test
  void aFolderKeepsItsOwnLogNodesThoughItsListingIsDeleted() throws IOException {
    up(null, Map.of());
    Files.createDirectories(folder.dataOf("log-0"));

    assertThatThrownBy(() -> up("a:1", Map.of())).hasMessageContaining("cannot move");
    assertThat(up(null, Map.of()).remoteLog()).isEmpty();
  }

  @Test
  void aClusterAndDevDoNotStartEmptyInEachOthersFolder() throws IOException {
    up(null, Map.of());
    Path dev = path.resolve("dev");
    Files.createFile(Files.createDirectories(dev.resolve("log")).resolve("000000000003.log"));
    // It would not compile, so nothing is started if a folder is taken.
    Path app = Files.writeString(path.resolve("Main.java"), "class");

    assertThat(errorsOf("dev", "" + app, "--dir=" + folder.path(), "--port=" + FreePorts.run(1)))
        .contains("the data of a cluster");
    assertThat(errorsOf("cluster", "up", "" + app, "--dir=" + dev))
        .contains("the data of `baton dev`");
  }

  @Test
  void aVariableIsKeptUntilItIsGivenAnotherValue() throws IOException {
    List<String> first = up(null, Map.of("BATON_ADMIN_TOKEN", token("one"))).workerFlags();
    assertThat(Path.of(first.get(1))).hasContent(token("one"));
    assertThat(up(null, Map.of()).workerFlags()).isEqualTo(first);
    assertThat(up(null, Map.of("BATON_ADMIN_TOKEN", token("one"))).workerFlags()).isEqualTo(first);

    List<String> second = up(null, Map.of("BATON_ADMIN_TOKEN", token("two"))).workerFlags();
    assertThat(second).as("running workers are replaced").isNotEqualTo(first);
    assertThat(Path.of(second.get(1))).hasContent(token("two"));
  }

  @Test
  void aFolderWithOnlyAListingKeepsWhatItsWorkersHad() throws IOException {
    folder.list(List.of(worker("worker", "--log", "a:1", "--topic", "shop")));

    assertThat(KeptSettings.of(folder).workerFlags()).containsExactly("--topic", "shop");
    assertThat(KeptSettings.of(folder).remoteLog()).contains(List.of("a:1"));
  }

  @Test
  void aFolderOfVersion021KeepsItsShape() throws IOException {
    String words = "worker --log a:1 --zone east --name worker-0 --port 9000 --expect-workers 8";
    folder.list(List.of(worker(words.split(" "))));
    writeSettings("{\"served\": \"true\"}");

    assertThat(KeptSettings.of(folder).takeOwn(Map.of()))
        .containsOnly(
            Map.entry("--workers", "1"),
            Map.entry("--host", "a"),
            Map.entry("--port", "9000"),
            Map.entry("--first-worker", "0"),
            Map.entry("--total-workers", "8"),
            Map.entry("--zone", "east"));
  }

  @Test
  void aFolderOfVersion020KeepsAVariableFromItsFirstStartOn() throws IOException {
    folder.list(List.of(worker("worker", "--log", "a:1")));
    up(null, Map.of("BATON_CALL_TOKEN", token("t")));

    assertThat(up(null, Map.of()).workerFlags()).contains("--call-token-file");
  }

  @Test
  void aWorkerThatIsStartedWithASecretKeepsIt() throws IOException {
    NodeEntry worker =
        KeptSettings.of(folder)
            .withSecrets(worker("worker"), Map.of("BATON_EFFECT_SECRET", token("s")));

    assertThat(worker.arguments()).startsWith("worker", "--effect-secret-file");
    assertThat(Path.of(worker.arguments().getLast())).hasContent(token("s"));
  }

  @Test
  void aStartWithAnotherSecretIsRefused() throws Exception {
    KeptSettings settings = up(null, Map.of("BATON_CALL_TOKEN", token("leaked")));

    assertThat(
            settings
                .withSecrets(worker("worker"), Map.of("BATON_CALL_TOKEN", token("leaked")))
                .arguments())
        .contains("--call-token-file");
    assertThatThrownBy(
            () -> settings.withSecrets(worker("worker"), Map.of("BATON_CALL_TOKEN", token("new"))))
        .hasMessageContaining("BATON_CALL_TOKEN is not what this cluster keeps");
  }

  @Test
  void tokensBringACertificateForTheLog() throws Exception {
    KeptSettings open = up(null, Map.of());
    open.protectLogIfNeeded();
    assertThat(open.peerFlags()).isEmpty();

    KeptSettings guarded = up(null, Map.of("BATON_CALL_TOKEN", token("t")));
    guarded.protectLogIfNeeded();
    List<String> flags = guarded.peerFlags();
    assertThat(PeerTls.load(Path.of(flags.get(3)), Path.of(flags.get(5)), Path.of(flags.get(1))))
        .isNotNull();
  }

  @Test
  void aCopiedListingNamesNeitherTheOriginalsFilesNorItsProcesses() throws IOException {
    folder.list(List.of(worker("worker", "--dir", folder.dataOf("worker-0").toString())));
    ClusterFolder copy = ClusterFolder.create(path.resolve("copy"));
    copy.list(folder.nodes());

    NodeEntry node = copy.nodes().getFirst();
    assertThat(node.pid()).isEqualTo(NodeEntry.NO_PID);
    assertThat(node.data()).isEqualTo(copy.dataOf("worker-0").toString());
    assertThat(node.arguments()).containsExactly("worker", "--dir", node.data());
  }

  @Test
  void aCopyStartsNoNodeWhileTheOriginalHasAPortOfAnother() throws IOException {
    int port = FreePorts.run(6);
    folder.list(List.of(workerAt("worker-0", port), workerAt("worker-1", port + 3)));
    ClusterFolder copy = ClusterFolder.create(path.resolve("copy"));
    copy.list(folder.nodes());

    try (var _ = new ServerSocket(port + 3, 1, InetAddress.getLoopbackAddress())) {
      assertThat(errorsOf("cluster", "start", "worker-0", "--dir", copy.path().toString()))
          .contains("Cannot listen on 127.0.0.1:" + (port + 3));
    }
    assertThat(copy.isFreshCopy()).isTrue();
  }

  private NodeEntry workerAt(String name, int port) {
    String data = folder.dataOf(name).toString();
    String http = "http://127.0.0.1:" + port;
    String address = "127.0.0.1:" + (port + 1);
    return new NodeEntry(
        name, NodeEntry.WORKER, 1, data, http, address, List.of(), List.of("--help"));
  }

  private static String errorsOf(String... arguments) {
    StringWriter errors = new StringWriter();
    Main.commandLine().setErr(new PrintWriter(errors, true)).execute(arguments);
    return errors.toString();
  }

  @Test
  void aStoppedClusterHasNoUrls() throws IOException {
    folder.list(List.of(worker("worker")));

    assertThat(errorsOf("status", "--dir", folder.path().toString())).contains("No worker of");
    assertThatThrownBy(() -> ClusterFolder.urlsOfRunningWorkers(folder.path()))
        .hasMessageContaining("No worker");
  }

  private NodeEntry worker(String... arguments) {
    String data = folder.dataOf("worker-0").toString();
    return new NodeEntry(
        "worker-0", NodeEntry.WORKER, 1, data, "http://a:1", "a:2", List.of(), List.of(arguments));
  }

  private KeptSettings up(String log, Map<String, String> environment, String... flags)
      throws IOException {
    KeptSettings settings = KeptSettings.of(folder);
    settings.take(log, List.of(flags), environment);
    settings.save();
    return settings;
  }

  private static String token(String word) {
    return word + "0".repeat(32);
  }
}
