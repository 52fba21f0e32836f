package kestrel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import baton.NotFound;
import baton.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ordinary unit tests: the classes run as javac wrote them, with only Baton's API beside them. */
class CheckoutTest {
  private static final long RICH_CENTS = 100_000_000;

  private Event event;
  private Buyer ada;

  @BeforeEach
  void openTheSale() {
    World.reset().beginRequest("order-1");
    Setup.event("gig", 2);
    Setup.sections("gig", 0, 2);
    Setup.buyer("ada", List.of(RICH_CENTS, 100L), 600);
    event = Entity.get(Event.class, "gig");
    ada = Entity.get(Buyer.class, "ada");
  }

  private static long balance(String wallet) {
    return Entity.get(Wallet.class, wallet).balance();
  }

  @Test
  void aCheckoutBuysTheBestSeatsAndPaysThePromoter() {
    Receipt receipt = Checkout.checkout("ada", 0, "gig", 2);

    assertThat(receipt.order().key()).isEqualTo("order-1");
    assertThat(receipt.hold().seats()).containsExactly(0, 1);
    assertThat(balance("gig.promoter")).isEqualTo(28_000);
    assertThat(balance("ada.0")).isEqualTo(RICH_CENTS - 28_000);
    assertThat(event.seatsLeft()).isEqualTo(998);
  }

  @Test
  void aPartyThatDoesNotFitGoesToTheNextSection() {
    Checkout.checkout("ada", 0, "gig", 499);
    World.current().beginRequest("order-2");

    assertThat(Checkout.checkout("ada", 0, "gig", 2).hold().section()).isEqualTo(1);
  }

  @Test
  void anEmptyWalletFreesTheSeatsAndCountsADecline() {
    assertThat(Checkout.checkout("ada", 1, "gig", 2).declined()).isEqualTo("insufficient funds");

    assertThat(event.seatsLeft()).isEqualTo(1_000);
    assertThat(ada.view()).isEqualTo(new Buyer.View(0, 1));
  }

  @Test
  void aBuyerOverTheLimitIsRefunded() {
    Setup.buyer("bot", List.of(RICH_CENTS), 1);

    assertThat(Checkout.checkout("bot", 0, "gig", 2).declined()).isEqualTo("ticket limit");
    assertThat(balance("bot.0")).isEqualTo(RICH_CENTS);
    assertThat(balance("gig.promoter")).isZero();
  }

  @Test
  void aSeatIsSoldOnce() {
    Checkout.pick(ada, 0, event, List.of(new Seat(1, 7)));
    World.current().beginRequest("order-2");

    assertThatThrownBy(() -> Checkout.pick(ada, 0, event, List.of(new Seat(1, 7))))
        .isInstanceOf(SoldOut.class);
    assertThat(Entity.get(Section.class, "gig.1").holders().get(7)).isEqualTo("order-1");
  }

  @Test
  void cancellingRefundsOnce() {
    Order order = Checkout.express(ada, 0, event, 3).order();

    assertThat(order.cancel()).isEqualTo(42_000);
    assertThat(balance("ada.0")).isEqualTo(RICH_CENTS);
    assertThat(event.seatsLeft()).isEqualTo(1_000);
    assertThatThrownBy(order::cancel).hasMessage("already cancelled");
  }

  @Test
  void anUnknownBuyerIsNotFound() {
    assertThatThrownBy(() -> Checkout.checkout("nobody", 0, "gig", 1))
        .isInstanceOf(NotFound.class)
        .hasMessage("Buyer/nobody");
  }
}
