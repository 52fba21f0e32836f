package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Imports and migrations through a real process, with a crash and a deploy that adds an index. */
@Tag("processes")
@Timeout(300)
class EachCommandTest {
  private static final int MEMBERS = 600;
  private static final String SOURCE =
      """
      import baton.*;

      public class Member extends Entity implements Deletable {
        int age;

        Member(String key, int age) { super(key); this.age = age; }

        @Workflow public static void join(String name, int age) {
          new Member(name, age);
          Entity.find(Tally.class, "t").orElseGet(() -> new Tally("t")).count++;
        }
        @Workflow public void grow(int years) {
          if (age == 7) Entity.get(Member.class, "guardian");
          age += years;
        }
        @Workflow public void leave() { delete(); }
        @Workflow public void leaveAndLook() { delete(); Entity.get(Member.class, key()); }
        @Workflow public static int joined() { return Entity.find(Tally.class, "t").map(t -> t.count).orElse(0); }
        // more
      }
      class Tally extends Entity { int count; Tally(String key) { super(key); } }
      """;
  private static final String INDEXED =
      SOURCE.replace(
          "// more",
          """
          static final Index<String> BY_AGE = Index.named("byAge");
          @Workflow public void file() { BY_AGE.add(age, key()); }
          @Workflow(readOnly = true) public static java.util.List<String> aged(int from) {
            return BY_AGE.between(from, null).page(null, 2).values();
          }
          """);

  private record Output(int status, List<String> lines, String errors) {}

  private final int port = FreePorts.run(1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void anImportResumesAfterACrashAndItsMembersAreThenMigratedAndIndexed() throws Exception {
    Path app = write("first/Member.java", List.of(SOURCE)).getParent();
    Path data = folder.resolve("data");
    List<String> lines = new ArrayList<>();
    IntStream.range(0, MEMBERS).forEach(n -> lines.add("[\"m%d\", %d]".formatted(n, n)));
    lines.add("{\"name\": \"m0\", \"age\": 1}");
    Path members = write("members.jsonl", lines);
    Object[] importing = {"each", "Member.join", "--job", "import", "--from", members};

    Thread slowly;
    try (DevProcess _ = new DevProcess(port, app, data)) {
      Path mistyped = write("mistyped", List.of("[\"a\", 1]", "", "[\"b\", \"old\"]"));
      assertThat(run("each", "Member.join", "--job", "bad", "--from", mistyped).errors())
          .contains("Nothing was run", "line 3", "age");
      assertThat(run("each", "Member.grow", "x", "--job", "bad").errors()).contains("years");
      assertThat(run("each", "Member.join", "--job", "bad").errors()).contains("is static");
      assertThat(run("each", "Member.fly", "--job", "bad").errors()).contains("no workflow");
      assertThat(joined()).isZero();

      Object[] paced = with(importing, "--rate", 10, "--timeout", 2);
      slowly = Thread.startVirtualThread(() -> run(paced));
      Await.until(() -> joined() >= 10);
    }
    slowly.join();

    try (DevProcess dev = new DevProcess(port, app, data)) {
      assertThat(joined()).isLessThan(MEMBERS);
      for (int time = 0; time < 2; time++) {
        Output resumed = run(importing);
        assertThat(resumed.status()).isOne();
        assertThat(resumed.errors()).contains("100%", "601 of 601");
        assertThat(resumed.lines()).hasSize(2);
        assertThat(resumed.lines().getFirst())
            .startsWith("{\"line\":601,\"error\":{\"type\":\"baton.AlreadyExists\"");
        assertThat(resumed.lines().getLast()).isEqualTo(summary("import", MEMBERS, 1, 0));
      }
      lines.add(300, "[\"late\", 1]");
      lines.add("[\"later\", 1]");
      write("members.jsonl", lines);
      assertThat(run(importing).errors()).contains("Stopped at line 301", "another call");
      assertThat(joined()).isEqualTo(MEMBERS);

      Path leavers = write("leavers.csv", List.of("\uFEFFkey\r", "m3\r", "m1\r"));
      for (int time = 0; time < 2; time++) {
        Output headed = run("each", "Member.leave", "--job", "leave", "--from", leavers);
        assertThat(headed.status()).isOne();
        assertThat(headed.lines()).isEmpty();
        assertThat(headed.errors()).contains("Nothing was run", "line 1", "Member/key", "heading");
      }
      write("leavers.csv", List.of("m1", "nobody", "m2", "m1"));
      assertThat(run("each", "Member.leaveAndLook", "--job", "look", "--from", leavers).lines())
          .endsWith(summary("look", 0, 2, 1));
      Output left = run("each", "Member.leave", "--job", "leave", "--from", leavers);
      assertThat(left.status()).isOne();
      assertThat(left.lines()).containsExactly(summary("leave", 2, 0, 1));
      assertThat(left.errors()).contains("line 2: there is no Member/nobody");
      assertThat(run("each", "Member.leave", "--job", "leave", "--from", leavers).lines())
          .isEqualTo(left.lines());
      Object[] again = {"each", "Member.leave", "--job", "again", "--from", leavers};
      assertThat(run(again).errors()).contains("Member/m1", "--no-heading");
      assertThat(run(with(again, "--no-heading")).lines())
          .containsExactly(summary("again", 0, 0, 3));

      for (int time = 0; time < 2; time++) {
        List<String> grown = run("each", "Member.grow", 1_000, "--job", "grow").lines();
        assertThat(grown.getFirst()).startsWith("{\"key\":\"m7\",\"error\":");
        assertThat(grown.getLast()).isEqualTo(summary("grow", MEMBERS - 3, 1, 0));
      }

      Path indexed = write("second/Member.java", List.of(INDEXED)).getParent();
      assertThat(run("deploy", indexed).lines()).anyMatch(line -> line.contains("index byAge"));
      assertThat(run("each", "Member.file", "--job", "file").lines())
          .containsExactly(summary("file", MEMBERS - 2, 0, 0));
      assertThat(run("deploy", app).status()).isZero();
      assertThat(dev.get("/v1/admin/application").path("entityClasses")).hasSize(2);
      assertThat(run("list", "$IndexNode").status()).isOne();
      assertFeedAndExportShowNoNodes(dev, data);
    }

    try (DevProcess _ = new DevProcess(port, folder.resolve("second"), data)) {
      assertThat(run("call", "Member.aged", 1_000).lines()).containsExactly("[\"m0\",\"m3\"]");
    }
  }

  @Test
  void aJobReachesSubclassesAndMayGrowAtItsEnd() throws Exception {
    String subclass =
        """
        public static class Patron extends Member { Patron(String key) { super(key, 1); } }
        @Workflow public static void endow(String key) { new Patron(key); new Guest(key); }
        public static class Guest extends Entity implements Club.Member {
          Guest(String key) { super(key); }
          @Workflow public void grow(int years) {}
        }
        """;
    Path app =
        write(
                "app/Member.java",
                List.of(
                    SOURCE.replace("// more", subclass), "interface Club { interface Member {} }"))
            .getParent();
    // Without traces, aborts are as on a cluster.
    try (var _ =
        new DevProcess(port, List.of("-Dbaton.trace=false"), app, folder.resolve("data"))) {
      run("call", "Member.join", "m", 1);
      Object[] endowing = {"each", "Member.endow", "--job", "e", "--from", folder.resolve("in")};
      write("in", List.of("[\"p\"]"));
      run(endowing);
      write("in", List.of("[ \"p\" ]", "[\"q\"]"));
      assertThat(run(endowing).lines()).containsExactly(summary("e", 2, 0, 0));
      write("in", List.of("[\"p\"]", "[\"q\"]", "[\"p\"]"));
      assertThat(run(endowing).lines()).endsWith(summary("e", 2, 1, 0));

      run("call", "Member.join", "p", 1);
      run("each", "Patron.grow", 1, "--job", "g");
      assertThat(run("each", "Member.grow", 1, "--job", "g").lines())
          .containsExactly(summary("g", 4, 0, 0));
      assertThat(run("each", "Member.grow", 7, "--job", "g").errors()).contains("another call");
      for (String each : List.of("Member/m", "Member/p", "Patron/p", "Patron/q")) {
        assertThat(String.join("", run("inspect", each).lines())).containsPattern("\"age\" *: *2");
      }
      assertThat(run("each", "Member.leaveAndLook", "--job", "l").lines())
          .endsWith(summary("l", 1, 3, 0));

      // The entity that has the usual ID of a shared key may be gone when the job goes on.
      run("call", "Member.join", "q", 1);
      run("each", "Patron.leave", "--job", "x");
      assertThat(run("each", "Member.leave", "--job", "x").lines())
          .containsExactly(summary("x", 3, 0, 0));
    }
  }

  private void assertFeedAndExportShowNoNodes(DevProcess dev, Path data) throws Exception {
    JsonNode last = dev.call(List.of(DevProcess.request("last", "Member", "joined"))).get(0);
    assertThat(run("feed", "--only", "change", "--until", last.path("position")).lines())
        .anyMatch(line -> line.contains("Member/m599"))
        .noneMatch(line -> line.contains("IndexNode"));
    Path export = folder.resolve("export");
    assertThat(Commands.run("export", "--log", data, "-o", export).status()).isZero();
    assertThat(export.toFile().list()).containsExactlyInAnyOrder("Member.jsonl", "Tally.jsonl");
    assertExportCanChooseClasses(data, export);
  }

  private void assertExportCanChooseClasses(Path data, Path whole) throws Exception {
    for (String name : List.of("Member", "Tally")) {
      Path chosen = folder.resolve("only-" + name);
      assertThat(
              Commands.run("export", "--log", data, "-o", chosen, "--class=Tally,Nobody").errors())
          .contains("--class takes some of Member,Tally, but was given 'Tally,Nobody'");
      assertThat(Commands.run("export", "--log", data, "-o", chosen, "--class", name).status())
          .isZero();
      assertThat(chosen.toFile().list()).containsExactly(name + ".jsonl");
      assertThat(Files.readAllLines(chosen.resolve(name + ".jsonl")))
          .containsExactlyInAnyOrderElementsOf(Files.readAllLines(whole.resolve(name + ".jsonl")));
    }
  }

  private int joined() {
    return Integer.parseInt(run("call", "Member.joined").lines().getFirst());
  }

  private static String summary(String job, int committed, int aborted, int gone) {
    return "{\"job\":\"%s\",\"committed\":%d,\"aborted\":%d,\"gone\":%d}"
        .formatted(job, committed, aborted, gone);
  }

  private Path write(String name, List<String> lines) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.write(folder.resolve(name), lines);
  }

  private static Object[] with(Object[] arguments, Object... more) {
    return Stream.concat(Stream.of(arguments), Stream.of(more)).toArray();
  }

  private Output run(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter errors = new StringWriter();
    Stream<Object> all = Stream.of(with(arguments, "--url", "http://127.0.0.1:" + port));
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(errors, true))
            .execute(all.map(Object::toString).toArray(String[]::new));
    return new Output(status, out.toString().lines().toList(), errors.toString());
  }
}
