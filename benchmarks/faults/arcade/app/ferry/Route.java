package ferry;

import arcade.Mix;
import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** A hot object that calls the hot object behind it, and replaces that one when it is full. */
public final class Route extends Entity {
  private final List<Deck> decks = new ArrayList<>();
  private long history;

  Route(String key) {
    super(key);
    decks.add(new Deck(key + "/0", 300));
  }

  @Workflow
  public static void found(String key) {
    new Route(key);
  }

  @Workflow
  public static String book(String driverKey, Route route, int fare) {
    Driver driver = Entity.find(Driver.class, driverKey).orElseGet(() -> new Driver(driverKey));
    int fares = driver.pay(fare);
    return route.board(driver, fares).describe();
  }

  private Ticket board(Driver driver, int fares) {
    history = Mix.of(history, fares);
    int bay;
    while ((bay = decks.get(decks.size() - 1).park(driver.key())) < 0) {
      decks.add(new Deck(key() + "/" + decks.size(), 100 + Math.floorMod(history, 500)));
    }
    return new Ticket(Request.id(), decks.get(decks.size() - 1), bay, driver);
  }

  @Workflow
  public long audit() {
    long digest = history;
    for (Deck deck : decks) {
      digest = Mix.of(digest, deck.digest());
    }
    return digest;
  }
}
