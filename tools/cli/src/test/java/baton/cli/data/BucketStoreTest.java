package baton.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.cli.BucketServer;
import baton.server.backup.BackupStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What backups rely on in a bucket, on a real server. */
@Tag("processes")
@Timeout(300)
class BucketStoreTest {
  private static BucketServer server;

  @BeforeAll
  @Timeout(300)
  static void startServer(@TempDir Path folder) throws Exception {
    server = new BucketServer(folder);
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void aFileOfManyPartsAppearsOnlyOnceItIsFinished() throws IOException {
    BackupStore store = storeAt("parts/");
    byte[] bytes = new byte[20 << 20];
    new Random(1).nextBytes(bytes);
    try (BackupStore.Upload whole = store.create("whole");
        BackupStore.Upload abandoned = store.create("abandoned")) {
      for (int offset = 0; offset < bytes.length; offset += 1 << 20) {
        whole.write(bytes, offset, 1 << 20);
        abandoned.write(bytes, offset, 1 << 20);
      }
      assertThat(store.sizes()).isEmpty();
      whole.finish();
    }

    assertThat(store.sizes()).containsOnlyKeys("whole");
    try (InputStream in = store.open("whole")) {
      assertThat(in.readAllBytes()).isEqualTo(bytes);
    }
  }

  @Test
  void ofTwoWritersOnlyTheFirstReplacesTheListing() throws IOException {
    BackupStore first = storeAt("race/");
    BackupStore second = storeAt("race/");
    for (String text : new String[] {"a new listing", "a later one"}) {
      first.readListing();
      second.readListing();
      first.replaceListing(text);

      assertThatThrownBy(() -> second.replaceListing("a rival"))
          .hasMessageContaining("two backups");
      assertThat(second.readListing().orElseThrow()).asString().isEqualTo(text);
    }
  }

  private static BackupStore storeAt(String prefix) {
    StoreOptions options = new StoreOptions();
    options.endpoint = server.endpoint();
    return new BucketStore(options.client(BucketServer.KEYS), BucketServer.BUCKET, prefix);
  }
}
