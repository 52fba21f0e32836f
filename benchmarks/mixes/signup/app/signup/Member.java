package signup;

import baton.Entity;
import baton.Workflow;

/** A person. The key is their handle, which makes it unique. */
public final class Member extends Entity {
  public record View(String handle, Team team, int numberInTeam, int rooms) {}

  private static final int MOST_SUFFIXES = 8;

  private Team team;
  private int numberInTeam;
  private int rooms;

  Member(String handle) {
    super(handle);
  }

  @Workflow
  public static View signUp(String wanted, String domain, long invitation) {
    Member member = new Member(firstFree(wanted));
    Team team = Entity.find(Team.class, domain).orElseGet(() -> new Team(domain, member));
    member.joined(team, team.admit(invitation));
    return member.view();
  }

  @Workflow
  public static boolean isFree(String handle) {
    return Entity.find(Member.class, handle).isEmpty();
  }

  private static String firstFree(String wanted) {
    for (int suffix = 0; suffix <= MOST_SUFFIXES; suffix++) {
      String handle = suffix == 0 ? wanted : wanted + suffix;
      if (isFree(handle)) {
        return handle;
      }
    }
    throw new Refused("choose another handle");
  }

  private void joined(Team joined, int number) {
    team = joined;
    numberInTeam = number;
  }

  void enteredRoom() {
    rooms++;
  }

  @Workflow
  public View view() {
    return new View(key(), team, numberInTeam, rooms);
  }
}
