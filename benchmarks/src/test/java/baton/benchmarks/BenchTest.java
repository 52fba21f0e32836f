package baton.benchmarks;

import static baton.benchmarks.PlainCluster.Worker.DYING;
import static baton.benchmarks.PlainCluster.Worker.HEALTHY;
import static baton.benchmarks.PlainCluster.Worker.UNSURE;
import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.PlainCluster.Flaw;
import baton.benchmarks.report.BenchReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
class BenchTest {
  private static final String SHORT =
      "bench --scale 0.00001 --rate 400 --seconds 1 --warmup 0 --urls %s --out %s";

  @TempDir Path out;

  @Test
  void getsEveryAnswerPastWorkersThatRefuseOrDie() throws Exception {
    try (var cluster = new PlainCluster("kestrel", Flaw.NONE, UNSURE, HEALTHY, DYING)) {
      Invocation bench = Invocation.of(SHORT, cluster.urls(), out);

      assertThat(bench.status()).as(bench.output()).isZero();
      assertThat(bench.lastLine()).matches("\\d+ sold/s, p99 .*");
      assertThat(BenchReport.read(out.resolve("result.json")).audit())
          .isEqualTo(BenchReport.Audit.PASSED);
      DocumentBuilderFactory.newInstance()
          .newDocumentBuilder()
          .parse(out.resolve("chart.svg").toFile());
    }
  }

  @Test
  void aRunThatFailsItsAuditHasNoResult() throws IOException {
    try (var cluster = new PlainCluster("transfers", Flaw.LOSES_ONE, HEALTHY)) {
      Invocation bench =
          Invocation.of(SHORT + " --profile transfers --batch 1", cluster.urls(), out);

      assertThat(bench.status()).isOne();
      assertThat(bench.output())
          .contains("each account's balance", "NO RESULT")
          .doesNotContain("sold/s");
    }
  }

  @Test
  void theAuditOfSharesIsDecidedWhenTheyAreMerged() throws IOException {
    try (var cluster = new PlainCluster("kestrel", Flaw.NONE, HEALTHY)) {
      String share = SHORT + " --profile stadium --seed 7 --share %d/2";
      var first =
          CompletableFuture.supplyAsync(
              () -> Invocation.of(share, cluster.urls(), out.resolve("0"), 0));
      Invocation second = Invocation.of(share, cluster.urls(), out.resolve("1"), 1);
      assertThat(first.join().output()).contains("PARTIAL");
      assertThat(second.output()).contains("PARTIAL");

      String merge = "bench --out %s --merge %1$s/0/result.json %1$s/%2$d/result.json";
      assertThat(Invocation.of(merge, out, 1).output()).contains("audit passed");
      assertThat(Invocation.of(merge, out, 0).output()).contains("Only different shares");
    }
  }
}
