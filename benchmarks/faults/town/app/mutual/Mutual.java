package mutual;

import baton.Entity;
import baton.NotFound;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import town.Edition;

public class Mutual {
  static class Claim extends Entity {
    final long number;
    final long millis = Request.time().toEpochMilli();

    Claim(String key, long number) {
      super(key);
      this.number = number;
    }
  }

  public record Share(Party payee, long cents) {}

  @Workflow
  public static Pool found(String key) {
    return new Pool(key, 1_000_000);
  }

  @Workflow
  public static Member join(String key, Pool pool, long cents) {
    return new Member(key, pool, cents);
  }

  @Workflow
  public static void sponsor(Member member, Member sponsor) {
    member.sponsor = sponsor;
  }

  @Workflow
  public static Edition.Stamped claim(Member member, String peril, long cents, int depth, boolean strict) {
    Pool pool = member.pool;
    long number = pool.reserve(peril, cents);
    if (member.vouches(cents, depth)) {
      return Edition.stamp(new Claim(Request.id(), number).number + " " + member.receive(cents));
    }
    if (strict) {
      throw new IllegalArgumentException("claim " + number + " is refused");
    }
    pool.release(peril, cents);
    return Edition.stamp("refused " + number);
  }

  @Workflow
  public static Edition.Stamped lookUp(String id) {
    try {
      Claim claim = Entity.get(Claim.class, id);
      return Edition.stamp(claim.number + " at " + claim.millis);
    } catch (NotFound missing) {
      return Edition.stamp(missing.getMessage());
    }
  }

  /** Writes blindly: its reply does not depend on the pool. */
  @Workflow
  public static Edition.Stamped premium(Member member, long cents) {
    member.pay(member.pool, cents);
    return Edition.stamp(null);
  }

  @Workflow
  public static Edition.Stamped transfer(Party payer, Party payee, long cents) {
    payer.pay(payee, cents);
    return Edition.stamp(payer.cents);
  }

  /** May never touch the witness or the later payees, which must exist all the same. */
  @Workflow
  public static Edition.Stamped split(Party payer, Member witness, List<Share> shares) {
    List<String> paid = new ArrayList<>();
    List<String> alias = paid;
    for (Share share : shares) {
      try {
        payer.pay(share.payee(), share.cents());
        paid.add(share.payee().key());
      } catch (IllegalStateException broke) {
        alias.add(broke.getMessage());
        if (share.cents() % 2 == 0) {
          throw broke;
        }
        break;
      }
    }
    return Edition.stamp(alias);
  }

  @Workflow
  public static Edition.Stamped dividend(Pool pool, Member candidate) {
    List<Long> balances = new ArrayList<>();
    for (Member director : pool.board()) {
      pool.pay(director, 3);
      balances.add(director.cents);
    }
    pool.elect(candidate);
    return Edition.stamp(balances + " " + pool.board());
  }

  @Workflow
  public static Map<String, Long> reserves(Pool pool) {
    return pool.reserved();
  }
}
