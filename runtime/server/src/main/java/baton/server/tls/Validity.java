package baton.server.tls;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The time in which a file of certificates is good. */
public record Validity(Path file, Instant from, Instant until) {
  private static final Duration LONGEST_NOTICE = Duration.ofDays(30);

  /** Tools renew a certificate when a third of its life is left, so a quarter shows a failure. */
  private static final int NOTICES_IN_A_LIFE = 4;

  private static final Comparator<X509Certificate> BY_END =
      Comparator.comparing(X509Certificate::getNotAfter);

  /** A chain needs all of its certificates. */
  static Validity ofChain(Path file, List<X509Certificate> chain) {
    return new Validity(
        file,
        chain.getFirst().getNotBefore().toInstant(),
        Collections.min(chain, BY_END).getNotAfter().toInstant());
  }

  /** One authority is enough, and an old one may stay in the file beside its successor. */
  public static Validity ofAuthorities(Path file, List<X509Certificate> authorities) {
    return new Validity(
        file,
        Collections.min(authorities.stream().map(each -> each.getNotBefore().toInstant()).toList()),
        Collections.max(authorities, BY_END).getNotAfter().toInstant());
  }

  boolean includes(Instant now) {
    return !now.isBefore(from) && !now.isAfter(until);
  }

  /** From then on an operator should hear of it. */
  Instant renewalDue() {
    Duration share = Duration.between(from, until).dividedBy(NOTICES_IN_A_LIFE);
    return until.minus(share.compareTo(LONGEST_NOTICE) < 0 ? share : LONGEST_NOTICE);
  }

  /** A sentence for the operator, if anything is to be done. */
  public Optional<String> warningAt(Instant now) {
    if (now.isBefore(from)) {
      return Optional.of("The certificate in %s is not valid before %s.".formatted(file, from));
    } else if (now.isAfter(until)) {
      return Optional.of("The certificate in %s expired at %s; renew it.".formatted(file, until));
    } else if (now.isAfter(renewalDue())) {
      return Optional.of("The certificate in %s expires at %s; renew it.".formatted(file, until));
    }
    return Optional.empty();
  }
}
