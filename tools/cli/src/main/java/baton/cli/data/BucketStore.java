package baton.cli.data;

import baton.server.backup.BackupStore;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Keeps a backup under a prefix in an S3 bucket. An object appears whole or not at all, and the
 * listing is replaced by a conditional write, so of two writers that race only one succeeds.
 */
final class BucketStore implements BackupStore {
  private static final int PART_BYTES = 8 << 20;

  /** An object has at most 10,000 parts, so they grow. */
  private static final int PARTS_OF_ONE_SIZE = 500;

  private static final int PRECONDITION_FAILED = 412;

  private final S3Client s3;
  private final String bucket;
  private final String prefix;

  /** The listing's entity tag as it was last read or written, or null if there was none. */
  private String listingTag;

  /** The prefix is empty, or ends in a slash. */
  BucketStore(S3Client s3, String bucket, String prefix) {
    this.s3 = s3;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  @Override
  public Closeable lock() {
    return () -> {};
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  @Override
  public Optional<byte[]> readListing() throws IOException {
    listingTag = null;
    return ask(
        () -> {
          try {
            var object = s3.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + LISTING));
            listingTag = object.response().eTag();
            return Optional.of(object.asByteArray());
          } catch (NoSuchKeyException none) {
            return Optional.empty();
          }
        });
  }

  @Override
  public void replaceListing(String text) throws IOException {
    listingTag = put(LISTING, text.getBytes(StandardCharsets.UTF_8), listingTag);
  }

  @Override
  public Map<String, Long> sizes() throws IOException {
    return ask(
        () -> {
          Map<String, Long> sizes = new HashMap<>();
          s3.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix).delimiter("/"))
              .contents()
              .forEach(object -> sizes.put(object.key().substring(prefix.length()), object.size()));
          return sizes;
        });
  }

  @Override
  public InputStream open(String name) throws IOException {
    return ask(() -> s3.getObject(get -> get.bucket(bucket).key(prefix + name)));
  }

  @Override
  public Upload create(String name) {
    return new PartedUpload(name);
  }

  @Override
  public void delete(String name) throws IOException {
    ask(() -> s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
  }

  @Override
  public String toString() {
    return ("s3://" + bucket + "/" + prefix).replaceFirst("/$", "");
  }

  /** Replaces the object that has that entity tag, or for null adds a new one. Returns its tag. */
  private String put(String name, byte[] bytes, String replacedTag) throws IOException {
    return ask(() ->
            s3.putObject(
                put ->
                    put.bucket(bucket)
                        .key(prefix + name)
                        .contentMD5(Md5Utils.md5AsBase64(bytes))
                        .ifMatch(replacedTag)
                        .ifNoneMatch(replacedTag == null && name.equals(LISTING) ? "*" : null),
                RequestBody.fromBytes(bytes)))
        .eTag();
  }

  private <T> T ask(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException failure) {
      String reason =
          failure instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED
              ? "its listing has changed meanwhile, as when two backups write there"
              : failure.getMessage();
      throw new IOException("Cannot use " + this + ": " + reason + ".", failure);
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

    PartedUpload(String name) {
      this.name = name;
      key = prefix + name;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (unsent.size() >= PART_BYTES * (1 + parts.size() / PARTS_OF_ONE_SIZE)) {
        sendPart();
      }
      unsent.write(bytes, offset, length);
    }

    @Override
    public void finish() throws IOException {
      if (id == null) {
        put(name, unsent.toByteArray(), null);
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
      id = null;
    }

    @Override
    public void close() throws IOException {
      if (id != null) {
        ask(() -> s3.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(id)));
      }
    }

    private void sendPart() throws IOException {
      if (id == null) {
        id =
            ask(() -> s3.createMultipartUpload(create -> create.bucket(bucket).key(key)))
                .uploadId();
      }
      byte[] bytes = unsent.toByteArray();
      int number = parts.size() + 1;
      String tag =
          ask(() ->
                  s3.uploadPart(
                      part ->
                          part.bucket(bucket)
                              .key(key)
                              .uploadId(id)
                              .partNumber(number)
                              .contentMD5(Md5Utils.md5AsBase64(bytes)),
                      RequestBody.fromBytes(bytes)))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
      unsent.reset();
    }
  }
}
