package kestrel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import baton.Request;
import baton.World;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReservationTest {
  private static final Instant EXPIRY = Instant.EPOCH.plus(Duration.ofMinutes(10));

  private final World world = World.reset();
  private Event event;
  private Reservation reservation;

  @BeforeEach
  void reserveTwoSeats() {
    Setup.event("gig", 1);
    Setup.sections("gig", 0, 1);
    event = Entity.get(Event.class, "gig");
    world.beginRequest("r1");
    reservation = Reservation.reserve(event, 2);
  }

  @Test
  void anUnpaidHoldIsReleasedAfterTenMinutesAndNoSooner() {
    world.advanceTo(EXPIRY.minusMillis(1));
    assertThat(event.seatsLeft()).isEqualTo(498);
    world.advanceTo(EXPIRY);
    assertThat(event.seatsLeft()).isEqualTo(500);
    assertThat(reservation.waitingAt()).isNull();
    world.advanceTo(EXPIRY.plus(Duration.ofDays(1)));
    assertThat(Entity.find(Reservation.class, "r1")).isEmpty();
  }

  @Test
  void aPaymentInTimeMakesAnOrderThatOutlivesTheTimer() {
    pay();
    answer(new Reservation.Payment(true, "p1"));
    world.advanceTo(EXPIRY);
    assertThat(reservation.result().orElseThrow().view().paymentRef()).isEqualTo("p1");
    assertThat(event.seatsLeft()).isEqualTo(498);
  }

  @Test
  void aDeclinedCardMayBeFollowedByAnother() {
    pay();
    assertThatThrownBy(() -> reservation.pay("other")).isInstanceOf(Declined.class);
    answer(new Reservation.Payment(false, null));
    pay();
    assertThat(world.pendingEffects()).containsExactly(charge());
  }

  @Test
  void aPaymentAfterTheHoldHasRunOutIsRefunded() {
    pay();
    world.advanceTo(EXPIRY);
    answer(new Reservation.Payment(true, "p1"));
    assertThatThrownBy(reservation::delete).isInstanceOf(IllegalStateException.class);
    world.answer(new Reservation.Refund(reservation, "p1"), null);
    world.advanceTo(EXPIRY.plus(Duration.ofDays(1)));
    assertThat(Entity.find(Reservation.class, "r1")).isEmpty();
    assertThat(Entity.find(CardOrder.class, "r1")).isEmpty();
    assertThat(event.seatsLeft()).isEqualTo(500);
  }

  @Test
  void aBuyerWhoCancelsWhileTheCardIsChargedGetsARefund() {
    pay();
    assertThat(reservation.cancel()).isTrue();
    answer(new Reservation.Payment(true, "p1"));
    assertThat(world.pendingEffects()).containsExactly(new Reservation.Refund(reservation, "p1"));
    assertThat(event.seatsLeft()).isEqualTo(500);
  }

  private void pay() {
    reservation.pay("tok");
    world.advanceTo(Request.time());
  }

  private void answer(Reservation.Payment payment) {
    world.answer(charge(), payment);
    world.advanceTo(Request.time());
  }

  private Reservation.Charge charge() {
    return new Reservation.Charge(reservation, "tok", 28_000);
  }
}
