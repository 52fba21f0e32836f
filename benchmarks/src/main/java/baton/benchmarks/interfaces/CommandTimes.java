package baton.benchmarks.interfaces;

import static baton.benchmarks.drive.HttpEncoding.JSON;
import static baton.benchmarks.interfaces.TimeTable.expect;
import static baton.benchmarks.interfaces.TimeTable.expectPart;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.DevServer;
import baton.benchmarks.cluster.LocalCluster;
import baton.benchmarks.cluster.NodeProcess;
import baton.benchmarks.compiler.EditedSources;
import baton.benchmarks.compiler.RenamedCopies;
import baton.server.http.AdminSecret;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Times each command as a process of its own, and starts the cluster that the rest is timed on. */
final class CommandTimes {
  private static final int WORKERS = 3;
  private static final int RELOADS = 5;

  /** {@code cluster up} puts its first log node this far above its first port. */
  private static final int LOG_PORT_OFFSET = 990;

  private final LibraryModel model;
  private final Path scratch;
  private final int port;
  private final URI url;
  private final String log;
  private final TimeTable table;
  private final TimeTable.Section times;

  CommandTimes(LibraryModel model, Path scratch, int port, TimeTable table) {
    this.model = model;
    this.scratch = scratch;
    this.port = port;
    this.url = URI.create("http://127.0.0.1:" + port);
    this.log = "--log=127.0.0.1:" + (port + LOG_PORT_OFFSET);
    this.table = table;
    this.times = table.section("commands");
  }

  /** These work on renamed copies of an example that the compiler was not tuned for. */
  void sources() throws Exception {
    expectPart(time("help"), "export");
    time("new", scratch.resolve("shop"));
    expectPart(Files.readString(scratch.resolve("shop/pom.xml")), "baton-api");

    EditedSources sources =
        new EditedSources(
            scratch, RenamedCopies.of(BatonCommand.example("tpcc"), model.sourceLines()));
    times.time("(javac)", sources::runJavac);
    Path jar = scratch.resolve("app.jar");
    time("compile", sources.folder(), "-o", jar);
    expectPart(time("explain", sources.folder()), "newOrder");
    try (DevServer _ = times.time("dev", () -> sources.serve(port))) {
      times.add("reload 1", sources.reload(url, 1).toNanos());
      for (int version = 2; version < RELOADS; version++) {
        sources.reload(url, version);
      }
      times.add("reload " + RELOADS, sources.reload(url, RELOADS).toNanos());
    }
  }

  void cluster() throws Exception {
    Path folder = scratch.resolve("cluster");
    List<String> flags = List.of("--worker-memory=1500");
    try (LocalCluster cluster =
        times.time(
            "cluster up",
            () ->
                LocalCluster.up(
                    BatonCommand.home(), LibraryModel.SOURCES, WORKERS, folder, port, flags))) {
      ClientTimes clients = new ClientTimes(model, table);
      clients.java(url);
      clients.typeScript(url, scratch);
      calls();
      data();
      String token = AdminSecret.read(folder.resolve("worker-0/" + AdminSecret.FILE_NAME)).token();
      try (RouteTimes routes = new RouteTimes(model, url, token, table)) {
        routes.calls();
        routes.descriptions();
        routes.aborts();
        routes.runs();
      }
      runs();
      operations(cluster, "--dir=" + folder);
      clients.oldEntities(url);
    }
  }

  private void calls() throws Exception {
    expect(time("call", "Member/m2.visit"), model.visit(List.of("m2")));
    expect(time("watch", "Member/m2.visits", "--limit=1"), model.visitsOf("m2"));
    expect(JSON.readTree(time("inspect", "Member/m2")).findValue("visits"), model.visitsOf("m2"));
    expectPart(time("runs", "Claim"), ":" + model.claims());

    // The export shows whether each of these calls ran once.
    List<String> keys =
        Stream.iterate(0, i -> i + 1).limit(model.calls()).map(i -> "m" + i).toList();
    time("each", "Member.visit", "--job=j", "--from=" + Files.write(scratch.resolve("keys"), keys));
    model.visit(keys);
  }

  private void runs() throws Exception {
    JsonNode effect = JSON.readTree(time("pending", "--limit=1"));
    expectPart(
        time("answer", effect.path("entity").asText(), effect.path("effect").asText(), 7),
        "committed");
    run("call", "Claim.file", "late");
    expect(JSON.readTree(time("cancel", "Claim/late")).path("result"), true);
  }

  private void data() throws Exception {
    Path export = scratch.resolve("export");
    String mark = time("export", log, "-o", export).strip();
    checkMembersIn(export);
    expect(Files.readAllLines(export.resolve("Loan.jsonl")).size(), model.members());
    String feed = time("feed", "--only=change", "--until=" + mark);
    expect(feed.lines().filter(line -> line.contains("\"Loan/l")).count(), model.members());
    expect(time("list", "Loan").lines().distinct().count(), model.members());

    Path backup = scratch.resolve("backup");
    time("backup", log, "-o", backup);
    time("restore", backup, log, "--topic=restored");
    Path restored = scratch.resolve("restored");
    run("export", log, "--topic=restored", "-o", restored);
    checkMembersIn(restored);
    time("init", LibraryModel.SOURCES, log, "--topic=new");
  }

  private void checkMembersIn(Path export) throws IOException {
    List<String> lines = Files.readAllLines(export.resolve("Member.jsonl"));
    expect(lines.size(), model.members());
    for (String line : lines) {
      JsonNode member = JSON.readTree(line);
      String key = member.path("entity").asText().substring("Member/".length());
      expect(member.at("/fields/visits"), model.visitsOf(key));
    }
  }

  private void operations(LocalCluster cluster, String folder) throws Exception {
    NodeProcess last = cluster.nodes().stream().filter(NodeProcess::isWorker).toList().getLast();
    expectPart(time("status"), last.name());
    expectPart(time("cluster status", folder), last.name());
    expectPart(time("quarantine"), "No request");
    expectPart(time("raise-version"), "version");
    EditedSources edited = new EditedSources(scratch, RenamedCopies.read(LibraryModel.SOURCES));
    edited.edit(1);
    time("deploy", edited.folder());
    expect(run("call", "Version.get"), 1);
    time("purge", folder);
    time("leave", "--url=" + last.http());
    ProcessHandle.of(last.pid()).ifPresent(process -> process.onExit().join());
    time("cluster start", last.name(), folder);
    time("cluster down", folder);
    times.time("restart", () -> run("cluster up", LibraryModel.SOURCES, folder));
    expect(run("call", "Member/m1.visits"), model.visitsOf("m1"));
  }

  private String time(String command, Object... arguments) throws Exception {
    return times.time(command, () -> run(command, arguments));
  }

  private String run(String command, Object... arguments) throws IOException {
    Stream<String> words =
        Stream.concat(Stream.of(command.split(" ")), Stream.of(arguments).map(String::valueOf));
    ProcessBuilder process = BatonCommand.command(words.toList());
    process.environment().put("BATON_URL", url.toString());
    return BatonCommand.outputOf(process);
  }
}
