package baton.engine.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The two encodings that leave out parts of a change. */
class ShortenedChangesTest {
  private static final List<String> TYPES = List.of("", "A", "B", "\u20ac", "T".repeat(70));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aTemplateGivesBackEveryChangeOfItsTypeAndAValueOnlyForItsOwnKey() {
    int encodedCount = 0;
    for (int i = 0; i < 50_000; i++) {
      Change example = anyChange();
      Change change = anyChange();
      if (!PrefixTemplate.canEncode(example)
          || !PrefixTemplate.canEncode(change)
          || !new PrefixTemplate(example).fits(change)) {
        continue;
      }
      encodedCount++;
      PrefixTemplate template = new PrefixTemplate(example);
      ByteWriter out = new ByteWriter();
      template.write(change, out);
      byte[] encoded = out.toByteArray();

      assertThat(encoded.length).isLessThan(change.sizeBytes());
      BitSet wanted = new BitSet();
      assertThat(template.read(new ByteReader(encoded), wanted, out)).isNull();
      wanted.set(change.partition());
      assertThat(bytesOf(template.read(new ByteReader(encoded), wanted, out)))
          .isEqualTo(bytesOf(change));
      assertThat(template.readValueOf(change.key(), new ByteReader(encoded)))
          .isEqualTo(change.value());
      byte[] otherKey = change.key();
      otherKey[random.nextInt(StateKey.PARTITION_BYTES, otherKey.length)] ^= 1;
      assertThat(template.readValueOf(otherKey, new ByteReader(encoded))).isNull();
    }
    assertThat(encodedCount).isGreaterThan(2_000);
  }

  @Test
  void anEntityThatNamesItsPartsAfterItselfTakesUnderHalfTheRoom() {
    Change example = change("Team", "team-1000001", "v1team-1000001.a,team-1000001.b");
    Change change = change("Team", "team-2345678", "v1team-2345678.a,team-2345678.b");
    ByteWriter out = new ByteWriter();
    new PrefixTemplate(example).write(change, out);
    assertThat(out.size()).isLessThan(change.sizeBytes() / 2);
  }

  @Test
  void blocksGiveBackEveryChangeInOrderAndMarkedAsCold() {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      changes.add(anyChange());
    }
    try (Compressor compressor = new Compressor()) {
      List<Change> decoded = new ArrayList<>();
      for (Block block : Block.pack(changes, compressor)) {
        decoded.addAll(Block.decode(block.compressed(), compressor).changes());
      }
      assertThat(decoded).hasSameSizeAs(changes).allMatch(Change::isCold);
      for (int i = 0; i < changes.size(); i++) {
        assertThat(decoded.get(i).key()).isEqualTo(changes.get(i).key());
        assertThat(decoded.get(i).value()).isEqualTo(changes.get(i).value());
      }
    }
  }

  @Test
  void aDamagedBlockThrowsNothingButMalformedBytes() {
    int refusedCount = 0;
    try (Compressor compressor = new Compressor()) {
      for (int i = 0; i < 5_000; i++) {
        List<Change> changes = List.of(anyChange(), anyChange(), anyChange());
        byte[] bytes = Block.pack(changes, compressor).getFirst().compressed();
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        try {
          Block.decode(bytes, compressor);
        } catch (MalformedBytes _) {
          refusedCount++;
        }
      }
    }
    assertThat(refusedCount).isPositive();
  }

  /** With so few letters, names repeat, overlap and share prefixes. */
  private Change anyChange() {
    String name = letters(random.nextInt(random.nextInt(8) == 0 ? 70 : 6));
    StringBuilder value = new StringBuilder();
    for (int parts = random.nextInt(random.nextInt(8) == 0 ? 60 : 6); parts > 0; parts--) {
      int length = random.nextInt(20) == 0 ? random.nextInt(250, 260) : random.nextInt(9);
      value.append(random.nextBoolean() ? name : letters(length));
    }
    Partitioner partitioner = random.nextBoolean() ? Partitioner.UNKEYED : Partitioner.keyedBy(1);
    byte[] key = new StateKey(TYPES.get(random.nextInt(TYPES.size())), name).encode(partitioner);
    key[1] += (byte) (random.nextInt(20) == 0 ? 1 : 0);
    return new Change(key, random.nextInt(20) == 0 ? null : value.toString().getBytes(ISO_8859_1));
  }

  private String letters(int count) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < count; i++) {
      text.append(random.nextInt(300) == 0 ? '\u20ac' : "aab\u00e9".charAt(random.nextInt(4)));
    }
    return text.toString();
  }

  private static Change change(String type, String name, String value) {
    return new Change(
        new StateKey(type, name).encode(Partitioner.UNKEYED), value.getBytes(ISO_8859_1));
  }

  private static byte[] bytesOf(Change change) {
    ByteWriter out = new ByteWriter();
    change.writeTo(out);
    return out.toByteArray();
  }
}
