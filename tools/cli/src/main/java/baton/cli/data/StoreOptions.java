package baton.cli.data;

import baton.command.Flags;
import baton.command.UsageException;
import baton.server.backup.BackupStore;
import baton.server.backup.FolderStore;
import baton.server.names.ProcessResolver;
import java.net.URI;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.auth.scheme.S3AuthSchemeProvider;

/**
 * The flags that reach a backup in a bucket. The endpoint and the keys are always given, so the
 * client asks no other host, such as a cloud's metadata service, and reads no profile.
 */
final class StoreOptions {
  private static final Pattern BUCKET_URL = Pattern.compile("s3://([\\w.-]+)((?:/[^/]+)*)/?");
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration MAX_SILENCE = Duration.ofSeconds(30);
  private static final Duration BACKUPS_PATIENCE = Duration.ofMinutes(2);

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description =
          "The service of an s3:// backup, such as https://s3.eu-west-1.amazonaws.com. The keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
  URI endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "NAME",
      description = "The bucket's region. Default: us-east-1.")
  String region = "us-east-1";

  /** The place is a folder, or {@code s3://BUCKET/PREFIX}. */
  BackupStore at(String place) {
    if (!place.startsWith("s3://")) {
      FolderStore folder = new FolderStore(Flags.path(place));
      if (endpoint != null) {
        throw new UsageException("With --s3-endpoint, name the backup as s3://BUCKET/PREFIX.");
      }
      return folder;
    }
    return bucketAt(place, "--s3-", "AWS_", BACKUPS_PATIENCE);
  }

  /**
   * @param flags what the flags of the endpoint and the region begin with
   * @param variables what the variables with the keys begin with
   * @param patience for how long a request is repeated during an outage
   */
  BucketStore bucketAt(String place, String flags, String variables, Duration patience) {
    Matcher url = BUCKET_URL.matcher(place);
    if (!url.matches()) {
      throw new UsageException(place + " is not of the form s3://BUCKET/PREFIX.");
    } else if (endpoint == null
        || endpoint.getHost() == null
        || !endpoint.toString().matches("https?://.*")) {
      throw new UsageException(
          place + " needs " + flags + "endpoint, such as https://s3.eu-west-1.amazonaws.com.");
    } else if (!region.matches("[\\w-]+")) {
      throw new UsageException(flags + "region must be a name such as eu-west-1.");
    }
    ProcessResolver.preferListening(endpoint);
    return new BucketStore(
        client(credentials(variables)), url.group(1), (url.group(2) + "/").substring(1), patience);
  }

  /**
   * Not every service knows Amazon's newer checksums and its chunked bodies, so they are off. What
   * is not set here, the SDK would take from variables that were meant for other programs.
   */
  S3Client client(AwsCredentials credentials) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(Region.of(region))
        .credentialsProvider(StaticCredentialsProvider.create(credentials))
        .defaultsMode(DefaultsMode.STANDARD)
        .dualstackEnabled(false)
        .fipsEnabled(false)
        .useArnRegion(false)
        .disableMultiRegionAccessPoints(true)
        .disableS3ExpressSessionAuth(false)
        .authSchemeProvider(S3AuthSchemeProvider.defaultProvider())
        .httpClient(new SilenceLimitedClient(Apache5HttpClient.builder(), MAX_SILENCE))
        .serviceConfiguration(s3 -> s3.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .overrideConfiguration(
            all ->
                all.defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(
                        AwsRetryStrategy.standardRetryStrategy().toBuilder()
                            .maxAttempts(MAX_ATTEMPTS)
                            .build())
                    .compressionConfiguration(
                        bodies ->
                            bodies
                                .requestCompressionEnabled(false)
                                .minimumCompressionThresholdInBytes(0)))
        .build();
  }

  private static AwsCredentials credentials(String variables) {
    String id = variable(variables + "ACCESS_KEY_ID");
    String secret = variable(variables + "SECRET_ACCESS_KEY");
    String token = variable(variables + "SESSION_TOKEN");
    if (id.isEmpty() || secret.isEmpty()) {
      throw new UsageException(
          "Set %sACCESS_KEY_ID and %<sSECRET_ACCESS_KEY to the bucket's keys."
              .formatted(variables));
    }
    return token.isEmpty()
        ? AwsBasicCredentials.create(id, secret)
        : AwsSessionCredentials.create(id, secret, token);
  }

  private static String variable(String name) {
    return System.getenv().getOrDefault(name, "").strip();
  }
}
