package baton.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.StoredCodec;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.DeployStamp;
import baton.engine.cluster.storage.DiskMetadata;
import baton.engine.cluster.storage.HeldState;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotStamp;
import baton.server.backup.BackupRecord;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The codec of 0.2.1 wrote {@code format-14.txt}: one record of every kind that it stored, with a
 * different value in each field, and then its {@link PlainValues}. Never change the bytes.
 */
class Format14Test {
  private static final Map<String, StoredCodec<?>> CODECS =
      Map.of(
          "SnapshotIndex", SnapshotIndex.CODEC,
          "Batches", SnapshotIndex.Batches.CODEC,
          "DiskMetadata", StoredCodec.of(DiskMetadata.class, Format14.DISK_METADATA),
          "DeployStamp", StoredCodec.of(DeployStamp.class, Format14.DEPLOY_STAMP),
          "SnapshotStamp", StoredCodec.of(SnapshotStamp.class, Format14.SNAPSHOT_STAMP),
          "HeldState", StoredCodec.of(HeldState.class, Format14.HELD_STATE),
          "BackupRecord", BackupRecord.CODEC);

  static List<String> keptRecords() throws IOException {
    try (InputStream in = Format14Test.class.getResourceAsStream("/formats/format-14.txt")) {
      return List.of(new String(in.readAllBytes(), StandardCharsets.UTF_8).split("\n\n"));
    }
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("keptRecords")
  void everyFieldIsReadAndSurvivesBeingWrittenAgain(String kept) throws Exception {
    List<String> lines = kept.lines().toList();
    String[] header = lines.getFirst().split(" ");
    byte[] bytes = HexFormat.of().parseHex(header[2]);
    List<?> readAndRewritten =
        header[0].equals("ControlRecord")
            ? controlRecords(bytes)
            : storedRecords(CODECS.get(header[0]), bytes);

    Object read = readAndRewritten.getFirst();
    assertThat(read.getClass().getSimpleName()).isEqualTo(header[1]);
    assertThat(PlainValues.of(read))
        .containsAll(lines.subList(1, lines.size()))
        .isEqualTo(PlainValues.of(readAndRewritten.getLast()));
  }

  private static List<ControlRecord> controlRecords(byte[] bytes) {
    ControlRecord read = ControlRecord.from(new Log.Entry(0, bytes));
    return List.of(read, ControlRecord.from(new Log.Entry(0, read.toBytes())));
  }

  private static <T> List<T> storedRecords(StoredCodec<T> codec, byte[] bytes) {
    T read = codec.decode(bytes);
    return List.of(read, codec.decode(codec.encode(read)));
  }
}
