package baton.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class HostingTest {
  private static final int HOLDER = 3;

  private static final long ROOMY = 1 << 30;
  private static final long SMALL = 24 << 20;

  private final Hosting.Auction auction = hosting(0, ROOMY, 0).newAuction();

  @Test
  void theQuickestTakesALargeHuddleWhateverTheOrderOfTheBids() {
    assertThat(auction.winner(HOLDER, 6_000, 5_000)).as("without bids").isEqualTo(HOLDER);
    bid(9, ROOMY, 500);
    bid(HOLDER, ROOMY, 900);
    bid(7, ROOMY, 500);
    assertThat(auction.winner(HOLDER, 6_000, 5_000)).isEqualTo(7);
  }

  @Test
  void roomComesBeforeSpeedOnlyWhenItIsNeeded() {
    bid(7, SMALL, 500);
    bid(9, ROOMY, 900);
    assertThat(auction.winner(HOLDER, 2_000, 2_000)).isEqualTo(7);
    assertThat(auction.winner(HOLDER, 9_000, 9_000)).isEqualTo(9);
  }

  @Test
  void aSmallHuddleOrAHeavyObjectStaysPut() {
    bid(7, ROOMY, 500);
    assertThat(auction.winner(HOLDER, 100, 100)).isEqualTo(HOLDER);
    assertThat(auction.winner(HOLDER, 100_000, 5_000)).isEqualTo(HOLDER);
  }

  private void bid(int worker, long prefixBytes, long sluggishness) {
    ByteWriter out = new ByteWriter();
    hosting(worker, prefixBytes, sluggishness).bid(out);
    auction.hear(worker, new ByteReader(out.toByteArray()));
  }

  private static Hosting hosting(int worker, long prefixBytes, long sluggishness) {
    Tuning tuning = new Tuning();
    tuning.prefixBytes = prefixBytes;
    return new Hosting(new Bidder(OptionalLong.of(sluggishness)), worker, 128, tuning);
  }

  private record Bidder(OptionalLong sluggishness) implements Scheduler.Effects {
    @Override
    public void send(int worker, byte[] packet) {}

    @Override
    public void settled(Settlement settlement) {}
  }
}
