package baton.server.names;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Answers with a name's last addresses while the name server fails or is slow, as RFC 8767 has
 * resolvers do. Each look-up has a thread of its own, since the system's cannot be cut short. Only
 * for a name that has never had an address does the caller wait to the end.
 */
final class LastKnownAddresses implements InetAddressResolver {
  /** A name that has failed for this long has been given up, and its address may be another's. */
  static final Duration MAX_STALE_TIME = Duration.ofDays(1);

  private record Question(String host, int characteristics) {}

  /** {@code failingSinceNanos} counts only while {@code failure} is set. */
  private record Answer(List<InetAddress> addresses, String failure, long failingSinceNanos) {}

  private final InetAddressResolver system;
  private final Duration patience;
  private final LongSupplier nanoClock;

  /** It has an entry for each name that flags and rosters have given. */
  private final Map<Question, Answer> answers = new ConcurrentHashMap<>();

  private final Map<Question, CompletableFuture<Boolean>> lookUps = new ConcurrentHashMap<>();

  /** From a wait in vain until a prompt answer, nobody waits who has an address to go on with. */
  private volatile boolean isServerSlow;

  LastKnownAddresses(InetAddressResolver system, Duration patience, LongSupplier nanoClock) {
    this.system = system;
    this.patience = patience;
    this.nanoClock = nanoClock;
  }

  @Override
  public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
      throws UnknownHostException {
    Question question = new Question(host, policy.characteristics());
    CompletableFuture<Boolean> lookUp = lookUps.computeIfAbsent(question, this::begin);
    if (!(answers.get(question) instanceof Answer last) || last.addresses().isEmpty()) {
      var _ = lookUp.join();
    } else if (!isServerSlow
        && !lookUp
            .copy()
            .completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS)
            .join()) {
      isServerSlow = true;
    }
    Answer answer = answers.get(question);
    if (answer.addresses().isEmpty()) {
      throw new UnknownHostException(answer.failure());
    }
    return answer.addresses().stream();
  }

  /**
   * Waits for that name's last look-up to end, and throws if it has failed. Empty if there has been
   * none, as for an IP address.
   */
  Optional<List<InetAddress>> confirmed(String host) throws UnknownHostException {
    for (Question question : answers.keySet()) {
      if (question.host().equals(host)) {
        Optional.ofNullable(lookUps.get(question)).ifPresent(CompletableFuture::join);
        Answer answer = answers.get(question);
        if (answer.failure() != null) {
          throw new UnknownHostException(answer.failure());
        }
        return Optional.of(answer.addresses());
      }
    }
    return Optional.empty();
  }

  @Override
  public String lookupByAddress(byte[] address) throws UnknownHostException {
    return system.lookupByAddress(address);
  }

  private CompletableFuture<Boolean> begin(Question question) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Runnable lookUp =
        () -> {
          try {
            answers.put(question, ask(question));
          } finally {
            lookUps.remove(question);
            done.complete(true);
          }
        };
    Thread.ofPlatform().name("look-up").daemon().start(lookUp);
    return done;
  }

  private Answer ask(Question question) {
    long startNanos = nanoClock.getAsLong();
    try {
      LookupPolicy policy = LookupPolicy.of(question.characteristics());
      List<InetAddress> addresses = system.lookupByName(question.host(), policy).toList();
      if (nanoClock.getAsLong() - startNanos < patience.toNanos()) {
        isServerSlow = false;
      }
      return new Answer(addresses, null, 0);
    } catch (UnknownHostException | RuntimeException failure) {
      return afterFailure(answers.get(question), String.valueOf(failure.getMessage()));
    }
  }

  private Answer afterFailure(Answer last, String failure) {
    long nowNanos = nanoClock.getAsLong();
    if (last != null && last.failure() == null) {
      LoggerFactory.getLogger(LastKnownAddresses.class)
          .warn("A look-up has failed, so {} stays in use: {}", last.addresses(), failure);
      return new Answer(last.addresses(), failure, nowNanos);
    }
    return last != null && nowNanos - last.failingSinceNanos() < MAX_STALE_TIME.toNanos()
        ? last
        : new Answer(List.of(), failure, nowNanos);
  }
}
