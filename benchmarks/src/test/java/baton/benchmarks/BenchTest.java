package baton.benchmarks;

import static baton.benchmarks.PlainCluster.Worker.DYING;
import static baton.benchmarks.PlainCluster.Worker.HEALTHY;
import static baton.benchmarks.PlainCluster.Worker.UNSURE;
import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.PlainCluster.Flaw;
import baton.benchmarks.PlainCluster.Ran;
import baton.benchmarks.report.BenchReport;
import baton.benchmarks.report.RunSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void anOpeningSendsNothingButItsLoadingAndAFewIdleCallsBeforeItsStep() throws IOException {
    try (var cluster = new PlainCluster("kestrel", Flaw.NONE, HEALTHY)) {
      long startNanos = System.nanoTime();
      Invocation bench =
          Invocation.of(SHORT + " --opening --idle 5 --driver-warmup 1", cluster.urls(), out);

      assertThat(bench.status()).as(bench.output()).isZero();
      assertThat(bench.output())
          .contains(
              "Warming the driver",
              "s after the start: ",
              "BREAKS THE RULES",
              "not 120",
              "not 60",
              "not 213000",
              "audit passed");
      List<Ran> checkouts =
          cluster.ran().stream().filter(call -> call.method().equals("checkout")).toList();
      RunSummary run = BenchReport.read(out.resolve("result.json")).runs().getFirst().summary();
      assertThat(checkouts)
          .as("every checkout is a measured one")
          .hasSize((int) (run.all().count() - run.unanswered()));
      assertThat(checkouts.getFirst().nanos() - startNanos).isGreaterThan(5_000_000_000L);
      assertThat(cluster.ran().stream().filter(call -> call.id().startsWith("idle-")))
          .hasSizeLessThanOrEqualTo(5 * 100);
    }
  }

  @Test
  void aFloodsRefusedBuyersAreCountedAndStillAudited() throws IOException {
    try (var cluster = new PlainCluster("kestrel", Flaw.NONE, UNSURE, HEALTHY)) {
      Invocation bench =
          Invocation.of(
              "bench --scale 0.00001 --rate 100,50 --seconds 1,5 --warmup 0 --fault none,flood:300@0 --urls %s --out %s",
              cluster.urls(), out);

      assertThat(bench.output())
          .contains("In the flood it sold", "% of the best run", "audit passed");
      RunSummary run = BenchReport.read(out.resolve("result.json")).runs().getLast().summary();
      assertThat(run.flood().refusals().count()).isPositive();
      assertThat(run.all().count() + run.flood().refusals().count() + run.flood().unsent())
          .isBetween(1_200L, 1_800L);
      assertThat(out.resolve("sweep.svg")).doesNotExist();
    }
  }

  @Test
  void aSweepIsChartedWithTwoDotsForEachRun() throws Exception {
    try (var cluster = new PlainCluster("kestrel", Flaw.NONE, HEALTHY)) {
      Invocation bench = Invocation.of(SHORT + " --rate 200", cluster.urls(), out);

      assertThat(bench.status()).as(bench.output()).isZero();
      var chart =
          DocumentBuilderFactory.newInstance()
              .newDocumentBuilder()
              .parse(out.resolve("sweep.svg").toFile());
      assertThat(chart.getElementsByTagName("circle").getLength()).isEqualTo(4);
    }
  }

  @Test
  void anotherBatonStartsTheClusterOnItsOwnExample() throws IOException {
    Path command = Files.createDirectories(out.resolve("bin")).resolve("baton");
    Files.writeString(command, "#!/bin/sh\necho \"the other got $*\"; exit 1\n");
    assertThat(command.toFile().setExecutable(true)).isTrue();

    assertThat(Invocation.of("bench --scale 0.00001 --baton %s", out).output())
        .contains("the other got cluster up " + out.resolve("examples/kestrel"));
  }

  @ParameterizedTest
  @CsvSource({
    "--opening --warmup 5, has no --warmup",
    "--opening restart, follows a start or a deploy",
    "--fault noise@3, A fault looks like",
    "--fault flood:5@3, must be above its run's",
    "--fault flood:50000@58, A flood lasts 5 s",
    "--baton nowhere, has no bin/baton"
  })
  void badFlagsAreRefusedBeforeAnythingStarts(String flags, String sentence) {
    Invocation bench = Invocation.of("bench " + flags);

    assertThat(bench.status()).isOne();
    assertThat(bench.output()).contains(sentence).doesNotContain("Opening the cluster");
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
