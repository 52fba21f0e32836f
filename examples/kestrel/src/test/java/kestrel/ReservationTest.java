package kestrel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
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
    assertThat(Entity.find(Reservation.class, "r1")).isEmpty();
  }

  @Test
  void aPaymentInTimeMakesAnOrderThatOutlivesTheTimer() {
    reservation.pay("tok");
    world.answer(charge(), new Reservation.Payment(true, "p1"));
    world.advanceTo(EXPIRY);
    assertThat(Entity.get(CardOrder.class, "r1").view().paymentRef()).isEqualTo("p1");
    assertThat(event.seatsLeft()).isEqualTo(498);
  }

  @Test
  void aDeclinedCardMayBeFollowedByAnother() {
    reservation.pay("tok");
    assertThatThrownBy(() -> reservation.pay("other")).isInstanceOf(Declined.class);
    world.answer(charge(), new Reservation.Payment(false, null));
    reservation.pay("tok");
    assertThat(world.pendingEffects()).containsExactly(charge());
  }

  @Test
  void aPaymentAfterTheHoldHasRunOutIsRefunded() {
    reservation.pay("tok");
    world.advanceTo(EXPIRY);
    world.answer(charge(), new Reservation.Payment(true, "p1"));
    assertThatThrownBy(reservation::delete).isInstanceOf(IllegalStateException.class);
    world.answer(new Reservation.Refund(reservation, "p1"), null);
    assertThat(Entity.find(Reservation.class, "r1")).isEmpty();
    assertThat(Entity.find(CardOrder.class, "r1")).isEmpty();
    assertThat(event.seatsLeft()).isEqualTo(500);
  }

  private Reservation.Charge charge() {
    return new Reservation.Charge(reservation, "tok", 28_000);
  }
}
