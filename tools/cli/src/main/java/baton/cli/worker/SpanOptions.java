package baton.cli.worker;

import baton.command.UsageException;
import java.net.URI;
import picocli.CommandLine.Option;

/** Where a worker sends OpenTelemetry spans. */
final class SpanOptions {
  @Option(
      names = "--otlp-url",
      paramLabel = "URL",
      description =
          "Export the spans of sampled requests there, as in http://localhost:4318/v1/traces.")
  URI url;

  /** Null if spans are not wanted. */
  URI collector() {
    if (url != null
        && (url.getHost() == null
            || !("http".equals(url.getScheme()) || "https".equals(url.getScheme())))) {
      throw new UsageException(
          "--otlp-url must begin with http:// or https://, and name a host, with no underscore.");
    }
    return url;
  }
}
