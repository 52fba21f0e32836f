package arcade;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Small, and seldom wanted by two requests of one batch. */
public final class Player extends Entity {
  private final List<Card> cards = new ArrayList<>();
  private final Deque<Prize> shelf = new ArrayDeque<>();
  private long history;
  private int plays;

  Player(String key, long credits) {
    super(key);
    cards.add(new Card(key + ".0", credits));
    cards.add(new Card(key + ".1", credits / 50));
  }

  Card card(int index) {
    return cards.get(index);
  }

  void note(long outcome) {
    history = Mix.of(history, outcome);
    plays++;
    if (history % 17 == 0) {
      throw new IllegalStateException(key() + " needs a rest at " + history);
    }
  }

  void rest() {
    plays++;
  }

  void keep(Prize prize) {
    shelf.addLast(prize);
    if (shelf.size() > 3) {
      shelf.removeFirst();
    }
  }

  @Workflow
  public long audit() {
    long digest = Mix.of(history, plays);
    for (Card card : cards) {
      digest = Mix.of(digest, card.digest());
    }
    for (Prize prize : shelf) {
      digest = Mix.of(digest, prize.show());
    }
    return digest;
  }
}
