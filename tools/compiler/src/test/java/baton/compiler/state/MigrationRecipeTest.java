package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Follows the migration of {@code docs/recipes.md} over objects that an old version stored. */
class MigrationRecipeTest {
  private static final String MAIN =
      """
      public class Main {
        %s
        static Customer get(String id) { return Entity.get(Customer.class, id); }
        @Workflow(readOnly = true) public static String show(String id) { return "" + get(id).%s; }
      }
      """;

  private static final String BEFORE =
      MAIN.formatted(
          """
          public static class Customer extends Entity {
            private String name;
            Customer(String key, String name) { super(key); this.name = name; }
            String name() { return name; }
          }
          @Workflow public static void open(String id, String name) { new Customer(id, name); }
          """,
          "name()");

  private static final String CALLS =
      """
      @Workflow public static void migrate(String id) { get(id).migrate(); }
      @Workflow public static void rename(String id, List<String> names) { get(id).rename(names); }
      @Workflow public static void open(String id, List<String> names) { Customer.add(id, names); }
      """;

  private final Deploys deploys = new Deploys(BEFORE);
  private String migrating;

  @BeforeEach
  void deployTheRecipe() throws IOException {
    String page = Files.readString(Path.of("../../docs/recipes.md"));
    String recipe = page.split("## A migration")[1].split("```(java)?")[1];
    deploys.write("open", "[\"ada\", \"Ada Lovelace\"]");
    deploys.write("open", "[\"bob\", \"Bob Kahn\"]");
    migrating = "import java.util.List;" + MAIN.formatted(recipe + CALLS, "names()");
    assertThat(deploys.deploy(migrating)).isEmpty();
  }

  @Test
  void aReadOnlyWorkflowReadsAnObjectThatHasNotBeenMigrated() {
    assertThat(deploys.read("show", "[\"ada\"]")).isEqualTo("[Ada, Lovelace]");
  }

  @Test
  void theWayBackKeepsWhatWasMigratedChangedAndAdded() {
    deploys.write("migrate", "[\"ada\"]");
    deploys.write("rename", "[\"bob\", [\"Robert\", \"Kahn\"]]");
    deploys.write("open", "[\"cy\", [\"Cy\", \"Young\"]]");

    assertThat(deploys.deploy(BEFORE, "Main.Customer.names")).isEmpty();

    assertThat(deploys.read("show", "[\"ada\"]")).isEqualTo("Ada Lovelace");
    assertThat(deploys.read("show", "[\"bob\"]")).isEqualTo("Robert Kahn");
    assertThat(deploys.read("show", "[\"cy\"]")).isEqualTo("Cy Young");
  }

  @Test
  void itCanBeBegunAgainAfterTheWayBackAndThenFinished() {
    deploys.write("rename", "[\"bob\", [\"Robert E\", \"Kahn\"]]");
    assertThat(deploys.deploy(BEFORE, "Main.Customer.names")).isEmpty();
    assertThat(deploys.deploy(migrating)).isEmpty();
    assertThat(deploys.read("show", "[\"bob\"]")).isEqualTo("[Robert, E, Kahn]");

    deploys.write("migrate", "[\"ada\"]");
    String finished =
        StoredValuesTest.edited(
            migrating,
            "private String name; =>  && name = String.join(\" \", names); =>  && List.of(name.split(\" \")) => null");

    assertThat(deploys.deploy(finished, "Main.Customer.name")).isEmpty();
    assertThat(deploys.read("show", "[\"ada\"]")).isEqualTo("[Ada, Lovelace]");
  }
}
