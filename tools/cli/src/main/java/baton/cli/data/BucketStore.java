package baton.cli.data;

import baton.server.backup.BackupStore;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Keeps a backup under a prefix in an S3 bucket. An object appears whole or not at all, and the
 * listing is replaced by a conditional write, so of two writers that race only one succeeds.
 */
final class BucketStore implements BackupStore {
  private static final Logger LOG = LoggerFactory.getLogger(BucketStore.class);
  private static final int MIN_PART_BYTES = 8 << 20;

  /**
   * Some services want all parts but the last to be of one size. An object has at most 10,000, so
   * the parts of a file that far outgrows its expected size do grow, after this many.
   */
  private static final int PARTS_OF_ONE_SIZE = 5_000;

  private static final int PARTS_BETWEEN_GROWTHS = 125;

  /** The object on which conditional writes are tried. It stays, so that rivals can share it. */
  private static final String PROBE = "probe.txt";

  /** A condition did not hold, or another conditional write was under way. */
  private static final Set<Integer> CONFLICTS = Set.of(409, 412);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

  private record Listing(byte[] bytes, String tag) {}

  private interface Request<T> {
    T send() throws IOException;
  }

  private final S3Client s3;
  private final String bucket;
  private final String prefix;
  private final Duration patience;
  private volatile boolean hasAnswered;

  /** The listing's entity tag as it was last read or written, or null if there was none. */
  private String listingTag;

  /** The prefix is empty, or ends in a slash. */
  BucketStore(S3Client s3, String bucket, String prefix) {
    this(s3, bucket, prefix, Duration.ZERO);
  }

  /**
   * @param patience for how long a request is repeated during an outage. A first one never is,
   *     since its failure is more likely a mistake in the flags.
   */
  BucketStore(S3Client s3, String bucket, String prefix, Duration patience) {
    this.patience = patience;
    this.s3 = s3;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  /**
   * Conditional writes stand in for a lock, and some services take their headers but ignore them.
   */
  @Override
  public Closeable lock() throws IOException {
    byte[] text =
        "Baton tries conditional writes on this object.\n".getBytes(StandardCharsets.UTF_8);
    put(PROBE, text, _ -> {});
    String otherTag = '"' + "0".repeat(32) + '"';
    for (Consumer<PutObjectRequest.Builder> unmet : List.of(replacing(null), replacing(otherTag))) {
      try {
        put(PROBE, text, unmet);
      } catch (IOException failure) {
        if (isConflict(failure)) {
          continue;
        }
        throw failure;
      }
      throw new IOException(
          cannotUse(
              "the service ignores conditional writes (If-Match, If-None-Match), so two backups could destroy each other's files. Back up to a folder, or to another service"));
    }
    return () -> {};
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  @Override
  public Optional<byte[]> readListing() throws IOException {
    listingTag = null;
    Optional<Listing> stored = fetchListing();
    listingTag = stored.map(Listing::tag).orElse(null);
    return stored.map(Listing::bytes);
  }

  /** If a response is lost, the client's retry conflicts with its own first try. */
  @Override
  public void replaceListing(String text) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    try {
      listingTag = put(LISTING, bytes, replacing(listingTag));
    } catch (IOException failure) {
      Optional<Listing> stored = fetchListing();
      if (stored.isPresent() && Arrays.equals(stored.get().bytes(), bytes)) {
        listingTag = stored.get().tag();
      } else if (isConflict(failure)) {
        throw new IOException(
            cannotUse("its listing has changed meanwhile, as when two backups write there"),
            failure);
      } else {
        throw failure;
      }
    }
  }

  @Override
  public Map<String, Long> sizes() throws IOException {
    return sizesOfNamesFrom("");
  }

  @Override
  public InputStream open(String name) throws IOException {
    return new Download(name);
  }

  @Override
  public byte[] read(String name, long start, int length) throws IOException {
    String range = "bytes=" + start + "-" + (start + length - 1);
    return ask(
        () ->
            s3.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name).range(range))
                .asByteArrayUnsafe());
  }

  @Override
  public Upload create(String name) {
    return new PartedUpload(name);
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    put(name, bytes, _ -> {});
  }

  @Override
  public void delete(String name) throws IOException {
    ask(
        () -> {
          try {
            return s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name));
          } catch (NoSuchKeyException _) {
            return null; // Some services say so, as when the response to the first try was lost.
          }
        });
  }

  @Override
  public String toString() {
    return ("s3://" + bucket + "/" + prefix).replaceFirst("/$", "");
  }

  private Optional<Listing> fetchListing() throws IOException {
    return ask(
        () -> {
          try {
            var object = s3.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + LISTING));
            return Optional.of(
                new Listing(object.asByteArray(), required(object.response().eTag())));
          } catch (NoSuchKeyException none) {
            return Optional.empty();
          }
        });
  }

  @Override
  public Map<String, Long> sizesOfNamesFrom(String start) throws IOException {
    return ask(
        () -> {
          Map<String, Long> sizes = new HashMap<>();
          for (var page :
              s3.listObjectsV2Paginator(
                  list -> list.bucket(bucket).prefix(prefix + start).delimiter("/"))) {
            if (required(page.isTruncated())) {
              required(page.nextContinuationToken());
            }
            page.contents()
                .forEach(
                    object -> sizes.put(object.key().substring(prefix.length()), object.size()));
          }
          return sizes;
        });
  }

  /** The condition that the object has that entity tag, or for null that there is none. */
  private static Consumer<PutObjectRequest.Builder> replacing(String tag) {
    return put -> put.ifMatch(tag).ifNoneMatch(tag == null ? "*" : null);
  }

  /** Returns the new object's entity tag. */
  private String put(String name, byte[] bytes, Consumer<PutObjectRequest.Builder> condition)
      throws IOException {
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(prefix + name)
            .contentMD5(Md5Utils.md5AsBase64(bytes))
            .applyMutation(condition)
            .build();
    return ask(() -> required(s3.putObject(request, RequestBody.fromBytes(bytes)).eTag()));
  }

  /** The client takes any 200 for a success, even one that was cut short and says nothing. */
  private static <T> T required(T partOfResponse) throws IOException {
    if (partOfResponse == null) {
      throw new IOException("a response was incomplete");
    }
    return partOfResponse;
  }

  private <T> T ask(Request<T> request) throws IOException {
    boolean hasWarned = false;
    for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(RETRY_PAUSE.toNanos())) {
      try {
        T response = askOnce(request);
        hasAnswered = true;
        return response;
      } catch (IOException failure) {
        if (!hasAnswered
            || failure instanceof BackupStore.Denied
            || isConflict(failure)
            || Thread.currentThread().isInterrupted()
            || System.nanoTime() - startNanos >= patience.toNanos()) {
          throw failure;
        } else if (!hasWarned) {
          hasWarned = true;
          LOG.warn("The command waits, and tries again: {}", failure.getMessage());
        }
      }
    }
  }

  /** The client throws more than its own exceptions, as when a connection breaks within a body. */
  private <T> T askOnce(Request<T> request) throws IOException {
    try {
      return request.send();
    } catch (IOException | RuntimeException failure) {
      String message = cannotUse(Objects.toString(failure.getMessage(), failure.toString()));
      throw failure instanceof S3Exception response && isDenial(response)
          ? new BackupStore.Denied(message, failure)
          : new IOException(message, failure);
    }
  }

  /** A response without S3's code of an error is a proxy's, as during an outage. */
  private static boolean isDenial(S3Exception response) {
    String code = response.awsErrorDetails().errorCode();
    return response.statusCode() / 100 == 4
        && !CONFLICTS.contains(response.statusCode())
        && !response.isThrottlingException()
        && code != null
        && !code.equals("RequestTimeout");
  }

  private static boolean isConflict(IOException failure) {
    return failure.getCause() instanceof S3Exception response
        && CONFLICTS.contains(response.statusCode());
  }

  private String cannotUse(String reason) {
    return "Cannot use " + this + ": " + reason + ".";
  }

  /** Goes on where it was if its connection breaks. No file is ever replaced by other bytes. */
  private final class Download extends InputStream {
    private final String key;
    private final long length;
    private long position;

    /** Null after a failure. */
    private ResponseInputStream<GetObjectResponse> body;

    Download(String name) throws IOException {
      key = prefix + name;
      body = ask(() -> s3.getObject(get -> get.bucket(bucket).key(key)));
      length = Objects.requireNonNullElse(body.response().contentLength(), Long.MAX_VALUE);
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int count) throws IOException {
      int readCount = position == length ? -1 : ask(() -> readOrDisconnect(bytes, offset, count));
      position += Math.max(0, readCount);
      return readCount;
    }

    /** To close the body would first download the rest of it. */
    @Override
    public void close() throws IOException {
      if (body != null && position == length) {
        body.close();
      } else if (body != null) {
        body.abort();
      }
    }

    private int readOrDisconnect(byte[] bytes, int offset, int count) throws IOException {
      if (body == null) {
        body = s3.getObject(get -> get.bucket(bucket).key(key).range("bytes=" + position + "-"));
        if (position > 0 && body.response().contentRange() == null) {
          disconnect();
          throw new IOException("a download broke off, and the service cannot resume it");
        }
      }
      try {
        return body.read(bytes, offset, count);
      } catch (IOException | RuntimeException failure) {
        disconnect();
        throw failure;
      }
    }

    private void disconnect() {
      body.abort();
      body = null;
    }
  }

  /** Holds one part in memory. A file that is smaller than that takes a single request. */
  private final class PartedUpload extends Upload {
    private final String name;
    private final String key;
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    private final List<CompletedPart> parts = new ArrayList<>();

    /** Null unless an upload in parts is under way. */
    private String id;

    private int partBytes = MIN_PART_BYTES;
    private long writtenBytes;

    PartedUpload(String name) {
      this.name = name;
      key = prefix + name;
    }

    @Override
    public void expect(long bytes) {
      partBytes = Math.toIntExact(Math.max(MIN_PART_BYTES, 2 * bytes / PARTS_OF_ONE_SIZE));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        if (unsent.size() == nextPartBytes()) {
          sendPart();
        }
        int count = Math.min(length - done, nextPartBytes() - unsent.size());
        unsent.write(bytes, offset + done, count);
        done += count;
      }
      writtenBytes += length;
    }

    /**
     * Only the bucket's own list says whether the file is there. S3 sends its 200 before it has
     * joined the parts, and refuses the retry of a request whose response was lost.
     */
    @Override
    public void finish() throws IOException {
      IOException failure = null;
      try {
        sendRest();
      } catch (IOException inDoubt) {
        failure = inDoubt;
      }
      if (sizesOfNamesFrom(name).getOrDefault(name, -1L) != writtenBytes) {
        throw failure != null
            ? failure
            : new IOException(cannotUse(name + " was uploaded, but is not there whole"));
      }
      id = null;
    }

    @Override
    public void close() throws IOException {
      if (id != null) {
        ask(() -> s3.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(id)));
      }
    }

    private int nextPartBytes() {
      return Math.multiplyExact(
          partBytes, 1 + Math.max(0, parts.size() - PARTS_OF_ONE_SIZE) / PARTS_BETWEEN_GROWTHS);
    }

    private void sendRest() throws IOException {
      if (id == null) {
        put(name, unsent.toByteArray(), _ -> {});
        return;
      }
      sendPart();
      ask(
          () ->
              s3.completeMultipartUpload(
                  complete ->
                      complete
                          .bucket(bucket)
                          .key(key)
                          .uploadId(id)
                          .multipartUpload(all -> all.parts(parts))));
    }

    private void sendPart() throws IOException {
      if (id == null) {
        id =
            ask(
                () ->
                    required(
                        s3.createMultipartUpload(create -> create.bucket(bucket).key(key))
                            .uploadId()));
      }
      byte[] bytes = unsent.toByteArray();
      int number = parts.size() + 1;
      String tag =
          ask(
              () ->
                  required(
                      s3.uploadPart(
                              part ->
                                  part.bucket(bucket)
                                      .key(key)
                                      .uploadId(id)
                                      .partNumber(number)
                                      .contentMD5(Md5Utils.md5AsBase64(bytes)),
                              RequestBody.fromBytes(bytes))
                          .eTag()));
      parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
      unsent.reset();
    }
  }
}
