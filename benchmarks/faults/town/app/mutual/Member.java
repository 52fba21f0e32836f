package mutual;

public class Member extends Party {
  final Pool pool;
  Member sponsor;
  int claims;

  Member(String key, Pool pool, long cents) {
    super(key, cents);
    this.pool = pool;
  }

  /** Asks up the chain of sponsors, which may lead back here, so that a refusal comes late. */
  boolean vouches(long amount, int depth) {
    claims++;
    if (depth == 0 || sponsor == null) {
      return (amount + claims) % 5 != 0;
    }
    return sponsor.vouches(amount, depth - 1);
  }
}
