package baton.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.drive.HttpEncoding;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import baton.workloads.AuditSums;
import baton.workloads.Auditor;
import baton.workloads.DriverShare;
import baton.workloads.SetupPhase;
import baton.workloads.Workload;
import baton.workloads.WorkloadCall;
import baton.workloads.WorkloadSize;
import baton.workloads.profiles.Profile;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every audit passes on a serial run, and fails on each kind of damage. */
class AuditTest {
  private static final int REQUESTS = 200;

  private Workload workload;
  private Testkit state;
  private Auditor auditor;

  @ParameterizedTest
  @EnumSource
  void balancesAfterASerialRun(Profile profile) {
    assertThat(drive(profile, REQUESTS)).isGreaterThan(REQUESTS / 2);
    assertThat(differences(REQUESTS)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"CHECKOUT", "PICK", "CHAINS", "LOOPS_100", "TRANSFERS", "TPCC"})
  void findsEffectsThatNobodyWasToldOf(Profile profile) {
    drive(profile, REQUESTS - 5);
    LongStream.range(REQUESTS - 5, REQUESTS).mapToObj(workload::request).forEach(this::run);
    assertThat(differences(REQUESTS)).isNotEmpty();
  }

  @Test
  void findsASeatWithTwoOrders() {
    drive(Profile.ALL_HOT, REQUESTS - 1);
    WorkloadCall last = workload.request(REQUESTS - 1);
    run(last);
    auditor.committed(
        REQUESTS - 1,
        last,
        json("{'hold': {'section': 0, 'seats': [0, 1, 2, 3], 'cents': 56000}}"));
    assertThat(differences(REQUESTS)).anyMatch(line -> line.startsWith("each seat's one order"));
  }

  @Test
  void findsAnAcknowledgedOrderThatIsGone() {
    drive(Profile.CHECKOUT, REQUESTS - 1);
    JsonNode receipt = json("{'hold': {'section': 3, 'seats': [0, 1, 2, 3], 'cents': 44000}}");
    auditor.committed(REQUESTS - 1, workload.request(REQUESTS - 1), receipt);
    assertThat(differences(REQUESTS))
        .anyMatch(line -> line.startsWith("orders:"))
        .anyMatch(line -> line.startsWith("cents"));
  }

  @Test
  void findsAViewThatLacksAnAcknowledgedSale() {
    drive(Profile.READ_STORM, REQUESTS);
    for (int number = 0; number < 20; number++) {
      Auditor.View view = auditor.nextView(REQUESTS - 1, number);
      long seatsLeft = run(view.call()).result().longValue();

      assertThat(view.isFresh()).accepts(seatsLeft).rejects(seatsLeft + 4);
    }
  }

  @Test
  void findsMoneyTakenFromTheWrongWallet() {
    drive(Profile.ALL_HOT, REQUESTS - 1);
    WorkloadCall last = workload.request(REQUESTS - 1);
    String otherBuyer = last.args().replaceFirst("b\\d+\",\\d", "b0\",1");
    Reply reply = run(WorkloadCall.of(last.id(), last.type(), last.method(), otherBuyer));
    assertThat(auditor.committed(REQUESTS - 1, last, reply.result())).isTrue();
    assertThat(differences(REQUESTS)).anyMatch(line -> line.startsWith("each wallet's balance"));
  }

  @Test
  void theOnSaleHasItsHotShareAndItsDeclinesAndNeverSellsOut() {
    int requests = 20_000;
    assertThat(drive(Profile.CHECKOUT, requests, WorkloadSize.of(5, 0.0001, requests)))
        .isBetween(requests * 93 / 100, requests * 95 / 100);
    assertThat(LongStream.range(0, requests).filter(index -> workload.request(index).hot()).count())
        .isBetween(requests * 29L / 100, requests * 31L / 100);
    assertThat(differences(requests)).isEmpty();
  }

  private int drive(Profile profile, int count) {
    return drive(profile, count, WorkloadSize.of(5, 0.00001, REQUESTS));
  }

  /** Returns how many were sold. */
  private int drive(Profile profile, int count, WorkloadSize size) {
    workload = profile.workload(size);
    state = PlainCluster.emptyExample(workload.application());
    auditor = workload.newAuditor(DriverShare.WHOLE);
    run(workload.nothing("nothing")).result();
    workload.setup().stream().flatMap(SetupPhase::calls).forEach(call -> run(call).result());
    int sold = 0;
    for (int index = 0; index < count; index++) {
      WorkloadCall call = workload.request(index);
      Reply reply = run(call);
      sold += reply.committed() && auditor.committed(index, call, reply.result()) ? 1 : 0;
    }
    return sold;
  }

  private List<String> differences(int count) {
    AuditSums books = new AuditSums();
    auditor
        .audit(books, LongStream.range(0, count))
        .forEach(reading -> reading.enter().accept(run(reading.call()).result()));
    return books.differences();
  }

  private Reply run(WorkloadCall call) {
    return state.run(
        call.id(),
        Instant.EPOCH,
        new baton.testkit.Call(call.type(), call.key(), call.method(), call.args()));
  }

  private static JsonNode json(String text) {
    try {
      return HttpEncoding.JSON.readTree(text.replace('\'', '"'));
    } catch (IOException malformed) {
      throw new AssertionError(malformed);
    }
  }
}
