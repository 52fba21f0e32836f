package transfers;

public final class InsufficientFunds extends RuntimeException {
  InsufficientFunds(Account account) {
    super(account.key());
  }
}
