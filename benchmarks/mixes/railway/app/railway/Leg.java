package railway;

import baton.Entity;
import baton.Workflow;

/** The seats between two neighbouring stations. */
public final class Leg extends Entity {
  record Fare(Leg leg, String operator, long cents) {}

  private static final long BASE_CENTS = 800;

  private final String operator;
  private final int seats;
  private int taken;

  Leg(String key, String operator, int seats) {
    super(key);
    this.operator = operator;
    this.seats = seats;
  }

  @Workflow
  public static void openNetwork(int operators, int trunkLegs, int seats) {
    for (int number = 0; number < operators; number++) {
      new Operator("op" + number);
    }
    for (int number = 0; number < trunkLegs; number++) {
      new Leg("trunk." + number, "op" + number % operators, seats);
    }
  }

  @Workflow
  public static void openLine(String line, int legs, String operator, int seats) {
    for (int number = 0; number < legs; number++) {
      new Leg(line + "." + number, operator, seats);
    }
  }

  /** The last seat costs three times as much as the first. */
  Fare fare(int party) {
    return new Fare(this, operator, party * (BASE_CENTS + 2 * BASE_CENTS * taken / seats));
  }

  Fare reserve(int party) {
    if (party > seatsLeft()) {
      throw new Refused(key() + " is full");
    }
    Fare fare = fare(party);
    taken += party;
    return fare;
  }

  void release(int party) {
    taken -= party;
  }

  @Workflow
  public int seatsLeft() {
    return seats - taken;
  }
}
