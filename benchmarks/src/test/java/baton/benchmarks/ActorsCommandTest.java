package baton.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ActorsCommandTest {
  @Test
  @Timeout(120)
  void checkoutsOnRealThreadsPassTheirAudit() {
    StringWriter out = new StringWriter();

    int status =
        BenchmarksMain.commandLine()
            .setOut(new PrintWriter(out))
            .execute(
                "actors --scale 0.0002 --requests 2000 --runs 2 --shards 3 --hosts 2".split(" "));

    assertThat(out.toString()).contains("sold/s", "hosted_requests", "audit passed");
    assertThat(status).isZero();
  }
}
