package kestrel;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Compiled beside Kestrel, to reach the pieces that the compiler's benchmarks measure. */
public final class Probe {
  private Probe() {}

  /** A checkout whose receipt is not turned into JSON. */
  @Workflow
  public static boolean checkout(String buyerId, int walletIndex, String eventId, int seats) {
    return Checkout.checkout(buyerId, walletIndex, eventId, seats).declined() == null;
  }

  @Workflow
  public static void hold(String eventId) {
    Entity.get(Event.class, eventId).holdBest(1, Request.id());
  }

  /** Two wallets, because a frame would move in with a single one and call it locally. */
  @Workflow
  public static int collect(Wallet even, Wallet odd, int calls) {
    List<Long> balances = new ArrayList<>();
    for (int i = 0; i < calls; i++) {
      balances.add((i % 2 == 0 ? even : odd).balance());
    }
    return balances.size();
  }
}
