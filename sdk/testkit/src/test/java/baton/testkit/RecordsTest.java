package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Records;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordsTest {
  private static final String PURSE =
      """
      import baton.*;
      public class Purse extends Entity {
        record TopUp(long cents) {}
        private long cents;
        Purse(String key) { super(key); }
        void add(long more) { cents = Math.addExact(cents, more); }
        @Workflow public static void open(String key) { new Purse(key); }
        @Workflow public static void both(Records<TopUp> records, TopUp other) {}
        public record Note(String text) {}
        @Workflow public static void note(Records<Note> records) {}
        @Workflow public long balance() { return cents; }
        @Workflow public static Records.Progress topUp(Records<TopUp> records) {
          return records.consume("top-ups", each -> get(Purse.class, each.key()).add(each.value().cents()));
        }
      }
      """;

  record TopUp(long cents) {}

  record NewerTopUp(List<TopUp> parts, long cents) {}

  record MisspeltNote(String txet) {}

  @TempDir private Path sources;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheNextOffsetRunsAndAnAbortLeavesItThere(boolean isCompiled) throws IOException {
    Files.writeString(sources.resolve("Purse.java"), PURSE);
    Testkit kit = isCompiled ? Testkit.compiled(sources) : Testkit.plain(sources);
    assertThat(kit.run(Call.of("Purse", "open", "ann")).committed()).isTrue();

    assertThat(topUp(kit, 1, "ann", 1).result().path("offset").asLong()).isZero();
    assertThat(topUp(kit, 0, "ann", 20).result().path("offset").asLong()).isOne();
    assertThat(topUp(kit, 0, "ann", 300).result().path("offset").asLong()).isOne();
    assertThat(topUp(kit, 1, "nobody", 4_000).committed()).isFalse();
    assertThat(topUp(kit, 1, "ann", 50_000).result().path("offset").asLong()).isEqualTo(2);

    assertThat(kit.run(Call.on("Purse", "ann", "balance")).json()).isEqualTo("50020");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyARecordMayHaveAFieldThatItsClassLacks(boolean isCompiled) throws IOException {
    Files.writeString(sources.resolve("Purse.java"), PURSE);
    Testkit kit = isCompiled ? Testkit.compiled(sources) : Testkit.plain(sources);
    assertThat(kit.run(Call.of("Purse", "open", "ann")).committed()).isTrue();
    var newer = new NewerTopUp(List.of(new TopUp(1)), 20);

    assertThat(kit.run(Call.of("Purse", "topUp", Records.of(0, "ann", newer))).committed())
        .isTrue();

    assertThat(kit.run(Call.on("Purse", "ann", "balance")).json()).isEqualTo("20");
    assertThatThrownBy(() -> kit.run(Call.of("Purse", "both", Records.of(1, "ann", newer), newer)))
        .hasMessageContaining("other: 'parts' is not one of");
    var misspelt = Records.of(1, "ann", new MisspeltNote("hello"));
    assertThatThrownBy(() -> kit.run(Call.of("Purse", "note", misspelt)))
        .hasMessageContaining("'txet' is not one of");
  }

  private static Reply topUp(Testkit kit, long offset, String key, long cents) {
    return kit.run(Call.of("Purse", "topUp", Records.of(offset, key, new TopUp(cents))));
  }
}
