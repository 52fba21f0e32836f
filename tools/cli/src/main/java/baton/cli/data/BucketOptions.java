package baton.cli.data;

import baton.command.UsageException;
import baton.engine.cluster.port.Bucket;
import baton.server.backup.StoreBucket;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Option;

/**
 * The flags that reach the bucket with a cluster's bases. They and the keys are not those of a
 * backup, which had better lie somewhere else.
 */
public final class BucketOptions {
  // With it, the log nodes keep only minutes of changes, however large the state grows. It is off
  // since it needs a service, which then has the only durable copy of older data. Give it once the
  // log nodes' disks cannot hold eight times the state. See journal/528-layers-and-a-bucket.md.
  @Option(
      names = "--bucket",
      paramLabel = "s3://BUCKET/PREFIX",
      description =
          "Where the cluster keeps its bases, instead of the log. The keys come from BATON_BUCKET_ACCESS_KEY_ID and BATON_BUCKET_SECRET_ACCESS_KEY.")
  String place;

  @Option(
      names = "--bucket-endpoint",
      paramLabel = "URL",
      description = "The service of --bucket, such as https://s3.eu-west-1.amazonaws.com.")
  URI endpoint;

  @Option(
      names = "--bucket-region",
      paramLabel = "NAME",
      description = "The region of --bucket. Default: us-east-1.")
  String region = "us-east-1";

  boolean isGiven() {
    return place != null || endpoint != null;
  }

  /** It asks the service nothing yet, so a worker can start on its disk while that is down. */
  public Optional<Bucket> open() {
    if (!isGiven()) {
      return Optional.empty();
    } else if (place == null) {
      throw new UsageException("With --bucket-endpoint, give --bucket s3://BUCKET/PREFIX.");
    }
    StoreOptions service = new StoreOptions();
    service.endpoint = endpoint;
    service.region = region;
    // Its callers repeat a request themselves, or turn to another source.
    BucketStore store = service.bucketAt(place, "--bucket-", "BATON_BUCKET_", Duration.ZERO);
    return Optional.of(new StoreBucket(store, store + " at " + endpoint.getAuthority()));
  }
}
