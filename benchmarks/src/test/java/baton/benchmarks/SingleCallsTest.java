package baton.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class SingleCallsTest {
  @Test
  void theyPassTheAuditOverHttp2(@TempDir Path out) {
    Invocation bench =
        Invocation.of(
            "bench --dev --batch 1 --http2 --scale 0.00001 --rate 400 --seconds 1 --warmup 0 --out %s",
            out);

    assertThat(bench.status()).as(bench.output()).isZero();
    assertThat(bench.output()).contains("audit passed");
  }
}
