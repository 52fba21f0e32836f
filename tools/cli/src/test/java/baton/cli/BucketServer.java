package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A SeaweedFS on loopback, with one bucket. A test that needs it is skipped where there is none.
 */
public final class BucketServer implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final AwsCredentials KEYS = AwsBasicCredentials.create("tester", "tester-secret");

  private final int port = FreePorts.run(8);
  private final Path folder;
  private Process process;

  public BucketServer(Path folder) throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(each -> Files.isExecutable(Path.of(each, "weed"))),
        "SeaweedFS is not installed");
    this.folder = Files.createDirectories(folder);
    Files.writeString(
        folder.resolve("s3.json"),
        """
        {"identities": [{"name": "tester", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(KEYS.accessKeyId(), KEYS.secretAccessKey()));
    start();
  }

  public URI endpoint() {
    return URI.create("http://127.0.0.1:" + port);
  }

  /** Returns once it stores objects. */
  void start() throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-s3",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.electionTimeout=1s",
                "-master.volumeSizeLimitMB=100",
                "-volume.max=100",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
    int next = port;
    for (String part : List.of("s3", "master", "volume", "filer")) {
      command.add("-" + part + ".port=" + next++);
      command.add("-" + part + ".port.grpc=" + next++);
    }
    Path output = folder.resolve("output.txt");
    process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try (S3Client s3 =
        S3Client.builder()
            .endpointOverride(endpoint())
            .credentialsProvider(() -> KEYS)
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .forcePathStyle(true)
            .build()) {
      Await.until(() -> !process.isAlive() || storesAnObject(s3));
      assertThat(process.isAlive()).as(Files.readString(output)).isTrue();
    } catch (Exception | AssertionError failure) {
      close();
      throw failure;
    }
  }

  private static boolean storesAnObject(S3Client s3) {
    try {
      if (s3.listBuckets().buckets().isEmpty()) {
        s3.createBucket(create -> create.bucket(BUCKET));
      }
      s3.putObject(put -> put.bucket(BUCKET).key("probe"), RequestBody.fromBytes(new byte[10_000]));
      return true;
    } catch (SdkException starting) {
      return false;
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
