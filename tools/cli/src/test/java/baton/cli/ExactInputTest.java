package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.state.DatedIds;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code baton call} sends what it was given, or nothing. */
@Tag("processes")
@Timeout(300)
class ExactInputTest {
  private final List<String> received = new CopyOnWriteArrayList<>();
  private HttpServer worker;
  private String url;
  private volatile long horizonMillis;

  @BeforeEach
  void start() throws IOException {
    worker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    worker.createContext(
        "/",
        exchange -> {
          received.add(
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
          exchange.sendResponseHeaders(400, 0);
          exchange
              .getResponseBody()
              .write("{\"status\":\"rejected\"}".getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    worker.createContext(
        "/v1/requests/",
        exchange -> {
          exchange.sendResponseHeaders(410, 0);
          exchange
              .getResponseBody()
              .write(("{\"horizon\":" + horizonMillis + "}").getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    worker.start();
    url = "http://127.0.0.1:" + worker.getAddress().getPort();
  }

  @AfterEach
  void stop() {
    worker.stop(0);
  }

  @Test
  void aShellWithNoLocaleKeepsTheLetters() throws Exception {
    assertThat(inShell("M\\303\\274ller")).contains("rejected");
    assertThat(received).singleElement().asString().contains("[\"Müller\"]");
  }

  @Test
  void bytesThatAreNoTextAreRefused() throws Exception {
    assertThat(inShell("M\\374ller")).contains("not valid text");
    assertThat(received).isEmpty();
  }

  @Test
  void aNewIdIsNotDatedBeforeTheHorizon() throws IOException {
    horizonMillis = System.currentTimeMillis() + 86_400_000;
    Commands.run("call", "A.b", "--url", url, "--timeout", 100);

    String id = new ObjectMapper().readTree(received.getFirst()).at("/0/id").asText();
    assertThat(DatedIds.millisOf(id)).isGreaterThanOrEqualTo(horizonMillis);
  }

  @Test
  void aLongNumberStaysANumber() {
    String digits = "7".repeat(1_500);
    Commands.run("call", "A.b", digits, "7 up", "${user.home}", "--url", url);

    assertThat(received)
        .singleElement()
        .asString()
        .contains("[" + digits + ",\"7 up\",\"${user.home}\"]");
  }

  @Test
  void aCallIsRepeatedUnderItsId() {
    worker.createContext(
        "/v1/batch",
        exchange -> {
          received.add(
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
          worker.removeContext("/v1/batch");
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    Commands.Outcome outcome = Commands.run("call", "A.b", "--url", url, "--timeout", 100);

    assertThat(received).hasSize(2).containsOnly(received.getFirst());
    assertThat(outcome.status()).isNotZero();
    assertThat(outcome.errors()).as("the first attempt may have run").contains("repeat with --id");
  }

  @Test
  void aListHasOneLineForEachKey() {
    worker.createContext(
        "/v1/admin/entities/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write("{\"keys\":[\"ann\\nbob\",\"eve\"]}".getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    StringWriter out = new StringWriter();
    Main.commandLine().setOut(new PrintWriter(out, true)).execute("list", "A", "--url", url);

    assertThat(out.toString().lines()).containsExactly("\"ann\\nbob\"", "eve");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"a\":1,\"a\":2}", "-hello"})
  void whatWouldArriveChangedIsRefused(String argument) {
    assertThat(Commands.run("call", "A.b", argument, "--url", url).status()).isNotZero();
    assertThat(received).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Dfile.encoding=ISO-8859-1",
        "-Dline.separator=x",
        "-Djava.util.Arrays.useLegacyMergeSort=true",
        "-XX:+OmitStackTraceInFastThrow",
        "-XX:-ShowCodeDetailsInExceptionMessages"
      })
  void aJvmWhoseTextDiffersDoesNotStart(String option, @TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Commands.start(output, List.of(option), List.of("dev", "--help")).waitFor();

    assertThat(output).content().contains("Results depend on");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-XX:+DisableExplicitGC", "-XX:+ExplicitGCInvokesConcurrent"})
  void aJvmThatBlindsTheHeapsGuardDoesNotStart(String option, @TempDir Path folder)
      throws Exception {
    Path output = folder.resolve("output");
    Commands.start(output, List.of(option), List.of("dev", "--help")).waitFor();

    assertThat(output).content().contains("leave out", option);
  }

  @ParameterizedTest
  @ValueSource(strings = {"dev", "cluster", "log", "trust-disk", "demo", "bench", "simulate"})
  void helpKnowsTheCommandsOfEveryProgram(String name) throws Exception {
    Path baton = Path.of(System.getProperty("baton.home"), "bin", "baton");
    ProcessBuilder command = new ProcessBuilder(baton.toString(), "help", name);
    command.environment().put("BATON_NO_BUILD", "1");

    assertThat(command.start().getInputStream())
        .asString(StandardCharsets.UTF_8)
        .startsWith("Usage: baton " + name);
  }

  @Test
  void optionsThatAHostGivesEveryJvmAreOverridden() throws IOException {
    Path baton = Path.of(System.getProperty("baton.home"), "bin", "baton");
    ProcessBuilder command = new ProcessBuilder(baton.toString(), "--version");
    command.environment().put("BATON_NO_BUILD", "1");
    command
        .environment()
        .put(
            "JAVA_TOOL_OPTIONS",
            "-Djava.locale.providers=COMPAT,CLDR -Djava.util.Arrays.useLegacyMergeSort=true");

    assertThat(command.start().getInputStream())
        .asString(StandardCharsets.UTF_8)
        .startsWith("baton ");
  }

  private String inShell(String bytes) throws IOException {
    Path baton = Path.of(System.getProperty("baton.home"), "bin", "baton");
    String script = "\"$0\" call A.b \"$(printf '" + bytes + "')\" --url " + url;
    ProcessBuilder shell = new ProcessBuilder("/bin/sh", "-c", script, baton.toString());
    shell.environment().keySet().removeIf(name -> name.matches("LANG.*|LC_.*"));
    shell.environment().put("BATON_NO_BUILD", "1");
    byte[] output = shell.redirectErrorStream(true).start().getInputStream().readAllBytes();
    return new String(output, StandardCharsets.UTF_8);
  }
}
