package baton.benchmarks.interfaces;

import static baton.benchmarks.drive.HttpEncoding.JSON;
import static baton.benchmarks.interfaces.TimeTable.expect;
import static baton.benchmarks.interfaces.TimeTable.expectPart;

import baton.benchmarks.cluster.BatonCommand;
import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ResultWatch;
import baton.testkit.Testkit;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Times the Java client, the TypeScript client and both testkits. */
final class ClientTimes {
  private static final int MOST_IN_FLIGHT = 10_000;

  private final LibraryModel model;
  private final TimeTable table;

  ClientTimes(LibraryModel model, TimeTable table) {
    this.model = model;
    this.table = table;
  }

  void testkits() throws Exception {
    testkit(table.section("plain testkit"), Testkit::plain);
    testkit(table.section("compiled testkit"), Testkit::compiled);
  }

  private void testkit(TimeTable.Section times, Function<Path, Testkit> open) throws Exception {
    Testkit kit = times.time("open", () -> open.apply(LibraryModel.SOURCES));
    LibraryModel own = new LibraryModel(model.calls());
    for (int i = 0; i < own.members(); i++) {
      run(kit, "Member", null, "join", "m" + i);
    }
    List<String> keys = own.drawMembers(model.calls());
    long sum =
        times.time(
            "calls",
            () -> sumOf(keys.stream().map(key -> run(kit, "Member", key, "visit")).toList()));
    expect(sum, own.visit(keys));
    run(kit, "Catalogue", null, "open", "c", model.titles());
    times.timeMedian(
        "large map", turn -> expect(run(kit, "Catalogue", "c", "acquire", turn), turn + 1));
    expect(times.time("state", kit::state).size(), own.members() + 1);
  }

  private static JsonNode run(
      Testkit kit, String className, String key, String method, Object... arguments) {
    return kit.run(baton.testkit.Call.on(className, key, method, arguments)).result();
  }

  /** This also fills the cluster, so it comes first. */
  void java(URI url) throws Exception {
    TimeTable.Section times = table.section("Java");
    try (BatonClient client = BatonClient.connect(url.toString())) {
      List<String> borrowers = model.drawMembers(model.members());
      expect(times.time("load", () -> load(client, borrowers)), model.visit(borrowers));

      List<String> keys = model.drawMembers(model.calls());
      IntFunction<Call<JsonNode>> visit = i -> call("Member", keys.get(i), "visit");
      expect(sumOf(times.time("calls", () -> all(client, keys.size(), visit))), model.visit(keys));
      times.timeMedian(
          "lone call",
          turn -> expect(client.call(visit.apply(turn)), model.visit(List.of(keys.get(turn)))));
      times.timeMedian(
          "large map",
          turn -> expect(client.call(call("Catalogue", "c", "acquire", turn)), turn + 1));
      try (ResultWatch<JsonNode> watch = client.watch(call("Member", "m0", "visits"))) {
        expect(watch.next(), model.visitsOf("m0"));
        times.timeMedian(
            "watch",
            _ -> {
              client.call(call("Member", "m0", "visit"));
              expect(watch.next(), model.visit(List.of("m0")));
            });
      }
    }
  }

  /** Returns the sum of the loans' results. */
  private long load(BatonClient client, List<String> borrowers) {
    all(client, model.members(), i -> call("Member", null, "join", "m" + i));
    all(client, model.claims(), i -> call("Claim", null, "file", "c" + i));
    client.call(call("Catalogue", null, "open", "c", model.titles()));
    IntFunction<Call<JsonNode>> lend =
        i -> call("Loan", null, "lend", "l" + i, borrowers.get(i), LibraryModel.titleOf(i));
    return sumOf(all(client, borrowers.size(), lend));
  }

  /** After a restart, each of these reads goes to a compressed block of the store. */
  void oldEntities(URI url) throws Exception {
    int[] loans = new Random().ints(model.members() / 2, 0, model.members()).toArray();
    try (BatonClient client = BatonClient.connect(url.toString())) {
      IntFunction<Call<JsonNode>> read = i -> call("Loan", "l" + loans[i], "title");
      List<JsonNode> titles =
          table.section("Java").time("old reads", () -> all(client, loans.length, read));
      for (int i = 0; i < loans.length; i++) {
        expect(titles.get(i).asText(), LibraryModel.titleOf(loans[i]));
      }
    }
  }

  private static Call<JsonNode> call(
      String className, String key, String method, Object... arguments) {
    return Call.named(className, key, method, JSON.valueToTree(arguments));
  }

  private static List<JsonNode> all(
      BatonClient client, int count, IntFunction<Call<JsonNode>> call) {
    List<JsonNode> results = new ArrayList<>();
    for (int first = 0; first < count; first += MOST_IN_FLIGHT) {
      List<CompletableFuture<JsonNode>> sent =
          IntStream.range(first, Math.min(count, first + MOST_IN_FLIGHT))
              .mapToObj(i -> client.submit(call.apply(i)))
              .toList();
      sent.forEach(result -> results.add(result.join()));
    }
    return results;
  }

  private static long sumOf(List<JsonNode> results) {
    return results.stream().mapToLong(JsonNode::asLong).sum();
  }

  void typeScript(URI url, Path scratch) throws Exception {
    Path generator = BatonCommand.home().resolve("sdk/typescript/dist/generator/main.js");
    if (!Files.exists(generator)) {
      table.section("TypeScript was skipped; run `npm ci && npx tsc` in sdk/typescript");
      return;
    }
    TimeTable.Section times = table.section("TypeScript");
    Path types = scratch.resolve("library.ts");
    times.time("types", () -> node(generator, url, types));
    expectPart(Files.readString(types), "acquire");

    List<String> keys = model.drawMembers(model.calls());
    Path file = Files.write(scratch.resolve("visitors"), keys);
    String said = node(LibraryModel.FOLDER.resolve("visits.mjs"), url, file);
    String[] sumAndNanos = said.strip().split(" ", 2);
    expect(sumAndNanos[0], model.visit(keys));
    times.add("calls", Long.parseLong(sumAndNanos[1]));
  }

  private static String node(Path script, URI url, Path file) throws IOException {
    return BatonCommand.outputOf(new ProcessBuilder("node", "" + script, "" + url, "" + file));
  }
}
