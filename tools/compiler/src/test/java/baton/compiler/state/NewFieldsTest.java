package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which new fields a deploy adds by itself, and which need a migration. */
class NewFieldsTest {
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void open() { new Box("a"); }
        @Workflow public static String show() { return Entity.get(Box.class, "a").show(); }
      }
      class Box extends Entity {
        Quota quota = new Quota("7");
        Box(String key) { super(key); }
        String show() { return "" + quota«¦.f»; }
      }
      class Quota {
        int n;
        «¦FIELD; void reset() { f = null; } static void prepare(Quota made) { made.f = null; }»
        Quota(String s) { «¦BODY» }
        Quota() {}
        public String toString() { return "quota"; }
      }
      """;

  private final Deploys deploys =
      new Deploys(OneWorker.jarOf(SOURCE.replaceAll(EditMatrix.EDIT, "$1")));

  private List<String> deploy(String field, String body) {
    deploys.write("open", "[]");
    return deploys.deploy(
        SOURCE.replaceAll(EditMatrix.EDIT, "$2").replace("FIELD", field).replace("BODY", body));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Object f | n = 1; | null",
        "Object f = 2 | n = 1; | 2",
        "Object f = new ArrayList<>(List.of(1)) | n = 1; | [1]",
        "Object f = Arrays.toString(new int[] {-1, -1}) | n = 1; | [-1, -1]",
        "String f = \"ab\" | n = f.length(); | ab"
      })
  void noInitialiserOrASimpleOneNeedsNoMigration(String field, String body, String value) {
    assertThat(deploy(field, body)).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "title = \"box \" + label; | public String toString() { NOTE return \"\"; }",
        "title = label.toString(); | public String toString() { NOTE return \"\"; }",
        "title = \"%s\".formatted(label); | public String toString() { NOTE return \"\"; }",
        "title = \"\" + List.of(new Wrap(label)); | public String toString() { NOTE return \"\"; }",
        "new HashSet<>().add(label); | public int hashCode() { NOTE return 1; }",
        "Objects.equals(label, key); | public boolean equals(Object o) { NOTE return false; }",
        "new TreeSet<>().add(label); | public int compareTo(Object o) { NOTE return 0; }",
        "Optional.of(this).ifPresent(hook); | /**/"
      })
  void soIsOneThatACallbackChanges(String construction, String member) {
    String source = boxes(construction, member, "box.lines().add(\"noted\");");
    Deploys boxes = new Deploys(Releases.of(source, 0));
    assertThat(boxes.write("open", "[\"old\"]")).isEqualTo("null");

    assertThat(boxes.deploy(Releases.of(source, 1)).getFirst()).contains("Box.lines is new");

    String migration = "@Migration(2) void add() { lines = new ArrayList<>(List.of(\"noted\")); }";
    assertThat(boxes.deploy(Releases.of(source, 1).replace("/*migration*/", migration))).isEmpty();
    assertThat(boxes.read("count", "[\"old\"]")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "title = \"box \" + label; | String.join(\",\", box.lines());",
        "title = \"box \" + label; | new StringBuilder().append(1).append(\"%s\".formatted(box.lines));",
        "title = \"box \" + label; | var all = new ArrayList<>(); for (var each : box.lines) all.add(each);",
        "title = \"box \" + key; | box.lines.add(\"noted\");",
        "List.of(1).forEach(each -> title = \"\"); | box.lines.add(\"noted\");"
      })
  void aCallbackThatOnlyReadsOrIsNotReachedDoesNotCount(String construction, String note) {
    String source = boxes(construction, "public String toString() { NOTE return \"\"; }", note);
    Deploys boxes = new Deploys(Releases.of(source, 0));
    assertThat(boxes.write("open", "[\"old\"]")).isEqualTo("null");

    assertThat(boxes.deploy(Releases.of(source, 1))).isEmpty();
  }

  private static String boxes(String construction, String memberOfLabel, String note) {
    return """
        public class Main {
          @Workflow public static void open(String key) { new Box(key, box -> { NOTE }); }
          @Workflow public static int count(Box box) { return «0¦box.lines.size()»; }
        }
        class Box extends Entity {
          «¦List<String> lines = new ArrayList<>(); List<String> lines() { return lines; }»
          final Label label = new Label(this);
          String title;
          Box(String key, java.util.function.Consumer<Box> hook) { super(key); %s }
          /*migration*/
        }
        record Wrap(Label label) {}
        class Label %s {
          final Box box;
          Label(Box box) { this.box = box; }
          %s
        }
        """
        .formatted(
            construction,
            memberOfLabel.contains("compareTo") ? "implements Comparable<Object>" : "",
            memberOfLabel)
        .replace("NOTE", "«¦" + note + "»");
  }

  /**
   * The other class's constructor uses an object that exists already, or sets up one that it makes.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "given.note(); | true",
        "new Purse(key).note(); | false",
        "Purse.noted(key); | false"
      })
  void anotherConstructorCountsOnlyIfItMakesTheObject(String statement, boolean isAccepted) {
    String source =
        """
        public class Main {
          @Workflow public static void open() { new Ticket("t", new Purse("p")); }
        }
        class Purse extends Entity {
          «¦long notes = 7; final List<Long> seen = new ArrayList<>();»
          Purse(String key) { super(key); }
          void note() { «¦seen.add(notes++);» }
          static void noted(String key) { new Purse(key).note(); }
        }
        class Ticket extends Entity {
          Ticket(String key, Purse given) { super(key); %s }
        }
        """
            .formatted(statement);
    Deploys purses = new Deploys(source.replaceAll(EditMatrix.EDIT, "$1"));
    assertThat(purses.write("open", "[]")).isEqualTo("null");

    assertThat(purses.deploy(source.replaceAll(EditMatrix.EDIT, "$2")).isEmpty())
        .isEqualTo(isAccepted);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Object f | f = s;",
        "Object f | f = 2;",
        "Object f | if (s.isEmpty()) f = 2;",
        "Object f | try { f = 2; } catch (RuntimeException e) {}",
        "Object f | reset();",
        "Object f | prepare(this);",
        "Object f | List.of(1).forEach(each -> f = each);",
        "Object f = 2 | f = 3;",
        "Object f = n | ",
        "Object f = \"\".isEmpty() ? 1 : 2 | ",
        "Object f = Request.time() | ",
        "Object f = Entity.find(Box.class, \"a\").isPresent() | ",
        "Object f = List.of().getFirst() | ",
        "List<Integer> f = new ArrayList<>() | f.add(1);",
        "Object f = new int[3] | Arrays.fill((int[]) f, -1);"
      })
  void anyOtherIsRefusedAndAMigrationIsPrinted(String edit) {
    String[] parts = edit.split(" \\| ", 2);

    assertThat(deploy(parts[0], parts[1]))
        .satisfiesExactly(
            reason -> assertThat(reason).contains("Quota.f is new", "need a migration"),
            advice -> assertThat(advice).contains("@Migration(2)", "this.f = TODO;"));
  }
}
