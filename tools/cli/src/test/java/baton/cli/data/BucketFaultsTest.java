package baton.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import baton.cli.data.FakeBucket.Operation;
import baton.cli.data.FakeBucket.Reply;
import baton.server.backup.BackupStore;
import baton.server.backup.StoreBucket;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Habits of other services, and of networks, that the real server of the tests does not have. */
class BucketFaultsTest {
  private static final int LARGE = 9_000_000;

  private FakeBucket bucket;
  private BackupStore store;

  @BeforeEach
  void start() throws IOException {
    bucket = new FakeBucket();
    store = bucket.store();
  }

  @AfterEach
  void stop() {
    bucket.close();
  }

  @Test
  void anEmpty200FinishesNoUpload() {
    for (Operation operation : List.of(Operation.COMPLETE, Operation.BEGIN, Operation.PART)) {
      bucket.faults.put(operation, _ -> Reply.EMPTY);
      assertThatIOException().as(operation.name()).isThrownBy(() -> upload(LARGE));
    }
    bucket.faults.put(Operation.PUT, _ -> Reply.EMPTY);
    assertThatIOException().isThrownBy(() -> upload(1_000_000));
    bucket.faults.put(Operation.PUT, _ -> Reply.EMPTY);
    assertThatIOException().isThrownBy(() -> store.replaceListing("a listing"));
  }

  @Test
  void anEmpty200IsNeitherAnEmptyBucketNorAnEmptyListing() {
    bucket.onlyReply = Reply.EMPTY;

    assertThatIOException().isThrownBy(store::sizes);
    assertThatIOException().isThrownBy(store::readListing);
  }

  @Test
  void aServiceThatIgnoresEitherConditionIsRefused() throws IOException {
    store.lock().close();
    for (String header : List.of("If-Match", "If-None-Match")) {
      bucket.ignoredHeader = header;
      assertThatIOException().isThrownBy(store::lock).withMessageContaining("ignores conditional");
    }
  }

  @Test
  void aConnectionThatBreaksWithinAResponseIsAFailureThatPasses() {
    bucket.faults.put(Operation.COMPLETE, _ -> Reply.CUT);

    assertThatIOException().isThrownBy(() -> upload(LARGE)).isExactlyInstanceOf(IOException.class);
  }

  @Test
  void aWriteWhoseRetryIsRefusedForItsOwnFirstTrySucceeds() throws IOException {
    takeEffectAndRefuse(Operation.PUT, Reply.error(412, "PreconditionFailed"));
    store.replaceListing("first");
    store.replaceListing("second");
    assertThat(store.readListing().orElseThrow()).asString().isEqualTo("second");

    takeEffectAndRefuse(Operation.COMPLETE, Reply.error(404, "NoSuchUpload"));
    upload(LARGE);
    assertThat(store.sizes()).containsEntry("file", (long) LARGE);
  }

  @Test
  void allPartsButTheLastAreOfOneSize() throws IOException {
    try (BackupStore.Upload file = store.create("file")) {
      for (int length : new int[] {9_000_000, 9_500_000, 1}) {
        file.write(new byte[length]);
      }
      file.finish();
    }

    assertThat(bucket.parts.values().stream().map(part -> part.length))
        .containsExactly(8 << 20, 8 << 20, 18_500_001 - (16 << 20));
  }

  @Test
  void keysThatNoLongerWorkAreToldFromAnOutage() {
    for (Reply denial :
        List.of(Reply.error(400, "ExpiredToken"), Reply.error(403, "InvalidAccessKeyId"))) {
      bucket.onlyReply = denial;
      assertThatIOException().isThrownBy(store::readListing).isInstanceOf(BackupStore.Denied.class);
    }
    for (Reply outage : List.of(Reply.error(500, "InternalError"), Reply.xml(404, "html", ""))) {
      bucket.onlyReply = outage;
      assertThatIOException().isThrownBy(store::readListing).isExactlyInstanceOf(IOException.class);
    }
  }

  @Test
  void aFileThatIsNotThereHasBeenDeleted() {
    takeEffectAndRefuse(Operation.DELETE, Reply.error(404, "NoSuchKey"));

    assertThatNoException().isThrownBy(() -> store.delete("file"));
  }

  @Test
  void aBasesFileTakesOneRequestAndKeepsItsNameWhenItIsWrittenAgain() throws IOException {
    StoreBucket bases = new StoreBucket(store);

    String name = bases.write("base-", new byte[LARGE]);
    var _ = bases.write("base-", new byte[LARGE]);

    assertThat(bucket.parts).isEmpty();
    assertThat(store.sizes()).containsOnlyKeys(name);
    assertThat(bases.write("base-", new byte[1])).isNotEqualTo(name);
  }

  @Test
  void aBackupOutlastsAnOutageOnceTheServiceHasAnswered() throws IOException {
    store = bucket.store(Duration.ofMinutes(2));
    Reply outage = Reply.xml(404, "html", ""); // The client itself does not repeat this one.
    bucket.faults.put(Operation.LIST, _ -> outage);
    assertThatIOException().isThrownBy(store::sizes);
    upload(100);

    bucket.faults.put(Operation.LIST, _ -> outage);

    assertThat(store.sizes()).containsOnlyKeys("file");
  }

  @Test
  void aDownloadThatBreaksOffGoesOn() throws IOException {
    store = bucket.store(Duration.ofMinutes(2));
    upload(100);
    bucket.faults.put(Operation.GET, _ -> Reply.CUT);

    try (InputStream file = store.open("file")) {
      assertThat(file.readAllBytes()).hasSize(100);
    }
  }

  private void takeEffectAndRefuse(Operation operation, Reply refusal) {
    bucket.faults.put(
        operation,
        request -> {
          request.run();
          return refusal;
        });
  }

  private void upload(int length) throws IOException {
    try (BackupStore.Upload file = store.create("file")) {
      file.write(new byte[length - 1]);
      file.write(0);
      file.finish();
    }
  }
}
