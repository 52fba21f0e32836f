package baton.engine.cluster.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.Tag;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * One record as two builds declare it. The newer has other names, another order and more fields.
 */
class ProtoCodecTest {
  record Place(@Tag(1) String zone) {}

  record Older(@Tag(1) long position, @Tag(2) List<Place> places) {}

  record Site(@Tag(2) int rack, @Tag(1) String name) {}

  record Newer(
      @Tag(5) Optional<Site> hint,
      @Tag(2) List<Site> sites,
      @Tag(value = 4, since = 16) List<Long> revoked,
      @Tag(1) long end) {}

  sealed interface Entry {
    @Tag(7)
    record Known() implements Entry {}

    @Tag(value = 3, since = 16)
    record Added() implements Entry {}
  }

  record Untagged(@Tag(1) int first, int second) {}

  record Clashing(@Tag(1) int first, @Tag(1) int second) {}

  private static final ProtoCodec<Older> OLDER = new ProtoCodec<>(Older.class, 15);
  private static final ProtoCodec<Newer> NEWER = new ProtoCodec<>(Newer.class, 16);

  @Test
  void aNewerRecordPassesThroughAnOlderReaderAndLosesOnlyItsHints() {
    Newer written =
        new Newer(Optional.of(new Site(0, "")), List.of(new Site(3, "a")), List.of(), -9);
    assertThat(NEWER.decode(NEWER.encode(written))).isEqualTo(written);

    Older read = OLDER.decode(NEWER.encode(written));
    assertThat(read).isEqualTo(new Older(-9, List.of(new Place("a"))));
    assertThat(NEWER.decode(OLDER.encode(read)))
        .isEqualTo(new Newer(Optional.empty(), List.of(new Site(0, "a")), List.of(), -9));
  }

  @Test
  void anOlderReaderRefusesARecordThatItCouldNotCarryForwardWhole() {
    Newer written = new Newer(Optional.empty(), List.of(), List.of(0L), 1);

    assertThat(NEWER.decode(NEWER.encode(written))).isEqualTo(written);
    assertThatThrownBy(() -> OLDER.decode(NEWER.encode(written)))
        .isInstanceOf(MalformedBytes.class)
        .hasMessageContaining("version 16");
  }

  @Test
  void onlyTheNewMemberOfAFamilyNeedsTheNewVersion() {
    ProtoCodec<Entry> codec = new ProtoCodec<>(Entry.class, 16);
    byte[] known = codec.encode(new Entry.Known());
    byte[] added = codec.encode(new Entry.Added());

    assertThat(ProtoCodec.versionAt(known, 0)).isEqualTo(15);
    assertThat(ProtoCodec.versionAt(added, 0)).isEqualTo(16);
    assertThat(codec.decode(added)).isEqualTo(new Entry.Added());
    assertThat(codec.holds(known, Entry.Known.class)).isTrue();
    assertThat(codec.holds(added, Entry.Known.class)).isFalse();
  }

  @Test
  void theBytesAfterTheVersionAreOrdinaryProtocolBuffers() throws Exception {
    byte[] bytes = OLDER.encode(new Older(-2, List.of(new Place("é"))));

    UnknownFieldSet fields = UnknownFieldSet.parseFrom(Arrays.copyOfRange(bytes, 1, bytes.length));
    assertThat(fields.getField(1).getVarintList()).containsExactly(3L);
    ByteString place = fields.getField(2).getLengthDelimitedList().getFirst();
    assertThat(UnknownFieldSet.parseFrom(place).getField(1).getLengthDelimitedList())
        .containsExactly(ByteString.copyFromUtf8("é"));
  }

  @Test
  void aComponentWithoutANumberOfItsOwnIsRefused() {
    assertThatThrownBy(() -> ProtoCodec.of(Untagged.class))
        .hasMessageContaining("second needs a tag");
    assertThatThrownBy(() -> ProtoCodec.of(Clashing.class))
        .hasMessageContaining("second needs a tag");
  }
}
