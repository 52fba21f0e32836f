package arcade;

import baton.AlreadyExists;
import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

public final class Arcade {
  public record Outcome(Machine.Pull pull, long credits, String note) {}

  public record Gamble(long draw, Machine.Pull pull) {}

  private Arcade() {}

  @Workflow
  public static void open() {
    new Tariff("main");
  }

  @Workflow
  public static void install(String machine, int lampCount) {
    new Machine(machine, lampCount);
  }

  @Workflow
  public static void join(String player, long credits) {
    new Player(player, credits);
  }

  /** The hot object first, then the private ones, with a refund by hand. */
  @Workflow
  public static Outcome play(String playerKey, int cardIndex, String machineKey, int stake) {
    Player player = Entity.get(Player.class, playerKey);
    Card card = player.card(cardIndex);
    Machine machine = Entity.get(Machine.class, machineKey);
    Machine.Pull pull = machine.pull(player, stake);
    try {
      long credits = card.debit(stake);
      player.note(pull.history());
      if (pull.payout() > 0) {
        card.credit(pull.payout());
        player.keep(new Prize(Request.id(), player, pull.lamps()));
      }
      return new Outcome(pull, credits, null);
    } catch (Card.Empty empty) {
      machine.cancel(pull, stake);
      player.rest();
      return new Outcome(pull, card.credits(), empty.getMessage());
    }
  }

  /** The private objects first. Any exception aborts, even after a creation. */
  @Workflow
  public static Outcome prepay(Player player, int cardIndex, Machine machine, int stake)
      throws Card.Empty {
    long credits =
        player.card(cardIndex).debit(stake + Entity.get(Tariff.class, "main").fee(stake));
    Machine.Pull pull = machine.pull(player, stake);
    player.keep(new Prize(Request.id(), player, pull.lamps()));
    player.note(pull.history());
    return new Outcome(pull, credits, null);
  }

  /**
   * Several hot objects, in any order, and the same one twice. A caught tilt keeps its half-made
   * changes.
   */
  @Workflow
  public static List<Long> tour(Player player, List<String> machines, int stake) {
    List<Long> histories = new ArrayList<>();
    for (String key : machines) {
      try {
        Machine.Pull pull = Entity.get(Machine.class, key).pull(player, stake);
        histories.add(pull.history());
        stake = 1 + pull.payout() % 50;
      } catch (ArithmeticException tilt) {
        histories.add(0L);
      }
    }
    player.note(histories.hashCode());
    return histories;
  }

  /** The key that is created depends on the hot object, and several requests race for it. */
  @Workflow
  public static String claim(Player player, Machine machine) {
    String key = machine.key() + "#" + machine.serial() / 40;
    try {
      player.keep(new Prize(key, player, List.of()));
      return key;
    } catch (AlreadyExists taken) {
      return Entity.get(Prize.class, key).show();
    }
  }

  /**
   * A guest is created and used in one request, and other requests of its batch may do the same.
   */
  @Workflow
  public static Outcome dropIn(String guest, Machine machine, int stake) throws Card.Empty {
    Player player = Entity.find(Player.class, guest).orElseGet(() -> new Player(guest, 60));
    return prepay(player, 0, machine, stake);
  }

  /** Reads other requests' private objects, through the hot one. */
  @Workflow
  public static List<Long> envy(Machine machine) {
    return machine.podium().stream().map(player -> player.card(0).credits()).toList();
  }

  /** The reply tells the draw, so the judge can follow. */
  @Workflow
  public static Gamble gamble(Player player, Machine machine) {
    long draw = Request.random().nextLong();
    try {
      return new Gamble(draw, machine.pull(player, 1 + Math.floorMod(draw, 40)));
    } catch (ArithmeticException tilt) {
      return new Gamble(draw, null);
    }
  }

  @Workflow
  public static void jam(Player player, Machine machine) {
    player.rest();
    machine.jam();
  }

  @Workflow
  public static long topUp(Player from, Player to, long credits) throws Card.Empty {
    to.card(1).credit(credits);
    to.rest();
    return from.card(0).debit(credits);
  }

  /** An ID that must never run is sent here, where running it would change every later reply. */
  @Workflow
  public static void trespass() {
    Entity.get(Machine.class, "m0").rewire(7);
  }
}
