package baton.engine.cluster.pending;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.pending.PermitLedger.Grant;
import baton.engine.cluster.port.EffectReceivers.Allowance;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.wire.Message.PermitUse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PermitLedgerTest {
  private static final int PERIODS = 30;

  private final PermitLedger ledger = new PermitLedger();

  @ParameterizedTest
  @CsvSource({"1, 2000, 1000", "5, 2000, 1000", "5, 1, 1000", "3, 90, 60000"})
  void busyWorkersShareNearlyAllOfTheRateAndNeverExceedIt(int busy, int calls, int periodMillis) {
    Allowance allowance = new Allowance(calls, periodMillis, Allowance.ANY);
    long[] totals = new long[busy];
    List<Long> times = new ArrayList<>();
    ledger.reported(busy, new PermitUse("Refund", allowance, 0, 0, 0, 0, 0), 0);
    for (long now = 0; now < (long) PERIODS * periodMillis; now += Settings.TICK_MILLIS) {
      for (int worker = 0; worker < busy; worker++) {
        long total = totals[worker];
        ledger.reported(worker, new PermitUse("Refund", allowance, 256, total, total, 0, 0), now);
      }
      ledger.refill(Settings.TICK_MILLIS);
      for (Grant grant : ledger.grant(now)) {
        totals[grant.worker()] += grant.count();
        times.addAll(Collections.nCopies(grant.count(), now));
      }
    }

    for (int i = calls; i < times.size(); i++) {
      assertThat(times.get(i) - times.get(i - calls)).isGreaterThan(periodMillis);
    }
    for (long total : totals) {
      assertThat(total).isGreaterThanOrEqualTo((long) PERIODS * calls * 9 / 10 / busy);
    }
  }

  @Test
  void permitsCountForAsLongAsAStalledWorkerHoldsThem() {
    Allowance allowance = new Allowance(10, 1_000, Allowance.ANY);
    ledger.reported(0, new PermitUse("Refund", allowance, 256, 0, 0, 0, 0), 0);
    int granted = 0;
    for (long now = 0; now < 10_000; now += 100) {
      ledger.refill(100);
      granted += ledger.grant(now).stream().mapToInt(Grant::count).sum();
    }
    assertThat(granted).isEqualTo(10);
  }

  @Test
  void aSpendingIsDatedBackOnlyByWhatEveryResponseHasTaken() {
    PermitAccount account = new PermitAccount();
    account.responded(account.use(0), 300);
    assertThat(account.backdatingMillis()).isZero();
    account.responded(account.use(6_000), 6_900);
    assertThat(account.backdatingMillis()).isEqualTo(250);
    account.responded(account.use(7_000), 7_005);
    account.responded(account.use(8_000), 8_900);
    assertThat(account.backdatingMillis()).isZero();
  }

  @Test
  void callsInFlightAreBoundedAcrossWorkersAndGenerations() {
    Allowance allowance = new Allowance(Allowance.ANY, 1_000, 5);
    ledger.reported(0, new PermitUse("Refund", allowance, 0, 0, 0, 3, 0), 0);
    ledger.reported(1, new PermitUse("Refund", allowance, 9, 0, 0, 0, 0), 0);
    ledger.refill(1);
    assertThat(ledger.grant(1)).containsExactly(new Grant(1, 2));
    assertThat(ledger.grant(2)).isEmpty();
    ledger.reported(0, new PermitUse("Refund", allowance, 0, 0, 0, 2, 0), 3);
    assertThat(ledger.grant(3)).containsExactly(new Grant(1, 1));
  }
}
