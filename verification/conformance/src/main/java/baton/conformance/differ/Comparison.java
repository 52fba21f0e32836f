package baton.conformance.differ;

import baton.RunStatus;
import baton.compiler.diagnostics.CompileFailed;
import baton.conformance.corpus.CorpusApplication;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.TestRequest;
import baton.conformance.differ.ComparisonReport.Counts;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.program.Program;
import baton.testkit.Call;
import baton.testkit.CompiledTestkit;
import baton.testkit.Mode;
import baton.testkit.PlainApplication;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import baton.testkit.state.StateText;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Runs one application's requests in every mode side by side. After each request, the modes must
 * have the same reply as each other, and the same reply and state as the uncompiled classes. So
 * must they after each of the {@link RunEvents} that follow a request.
 */
final class Comparison {
  private static final String LIMIT_EXCEEDED = "baton.LimitExceeded";
  private static final String UNSUPPORTED = "baton.Unsupported";
  private static final int MAX_DIFFERENCES = 20;
  private static final int LAST_ROUNDS_OF_EVENTS = 60;
  private static final long FIRST_TIME_MILLIS = 1_800_000_000_000L;

  /** Rewinding repeats an endless loop many times, so it gets a shorter end. */
  private static final Limits REDUCED = new Limits(2_000, 1_000, 1_000_000, 64 << 20, 16 << 20);

  private static final Set<Mode> WITHOUT_REWINDS = EnumSet.of(Mode.LOCAL, Mode.REMOTE);

  private final CorpusApplication application;
  private final PlainApplication plainApplication;
  private final Program program;
  private final LimitCoverage coverage;
  private final Consumer<String> progress;
  private final Random random;
  private final RunEvents runEvents;
  private final Map<Mode, CompiledTestkit> compiled = new EnumMap<>(Mode.class);
  private Testkit plain;
  private Set<String> entities = Set.of();
  private long position;

  /** Time leaps once, so that runs which have ended are deleted. */
  private long skippedMillis;

  private Counts counts = Counts.NONE;

  private Comparison(
      CorpusApplication application,
      Program program,
      LimitCoverage coverage,
      Consumer<String> progress) {
    this.coverage = coverage;
    this.application = application;
    this.plainApplication = new PlainApplication(application.application());
    this.program = program;
    this.progress = progress;
    this.random = new Random(application.name().hashCode());
    this.runEvents = new RunEvents(program.catalogue(), random);
  }

  /** Tells {@code progress} what it is about to run, for the sake of a run that never ends. */
  static ComparisonReport run(
      CorpusApplication application, LimitCoverage coverage, Consumer<String> progress) {
    Program program;
    try {
      progress.accept("compiling");
      program = Testkit.compile(application.application());
    } catch (CompileFailed refused) {
      if (refused.getCause() != null) {
        return new ComparisonReport(
            application.name(), List.of("compiling: " + describe(refused.getCause())), Counts.NONE);
      }
      return application.source().mayBeRefused() && !refused.errors().isEmpty()
          ? new ComparisonReport(application.name(), List.of(), new Counts(0, 0, 0, 0, 1, 0))
          : new ComparisonReport(
              application.name(), List.of("refused:\n" + refused.getMessage()), Counts.NONE);
    } catch (RuntimeException | LinkageError | AssertionError crash) {
      return new ComparisonReport(
          application.name(), List.of("compiling: " + describe(crash)), Counts.NONE);
    }
    return new Comparison(application, program, coverage, progress).compare();
  }

  /** A request that differs spoils the state, so the others are then run again without it. */
  private ComparisonReport compare() {
    List<String> differences = new ArrayList<>();
    List<TestRequest> requests = new ArrayList<>(application.source().requests());
    for (TestRequest failed = runAll(requests, differences);
        failed != null;
        failed = runAll(requests, differences)) {
      Call call = failed.call();
      if (failed == requests.getFirst() || differences.size() > MAX_DIFFERENCES) {
        break;
      }
      requests.removeIf(request -> request.call().equals(call));
      requests.replaceAll(Comparison::onAnyState);
    }
    return new ComparisonReport(application.name(), differences, counts);
  }

  private static TestRequest onAnyState(TestRequest request) {
    return request.expectation().equalsThePlainRun()
        ? new TestRequest(request.call(), Expectation.AGREES)
        : request;
  }

  private TestRequest runAll(List<TestRequest> requests, List<String> differences) {
    plain = plainApplication.newTestkit();
    EnumSet.allOf(Mode.class)
        .forEach(mode -> compiled.put(mode, new CompiledTestkit(program, mode)));
    counts = Counts.NONE;
    for (TestRequest request : requests) {
      try {
        run(Transaction.of(request.call()), request.expectation());
        for (int round = request == requests.getLast() ? LAST_ROUNDS_OF_EVENTS : 2;
            round > 0;
            round--) {
          skippedMillis +=
              round == LAST_ROUNDS_OF_EVENTS / 2 ? RunStatus.timeKept(Duration.ZERO).toMillis() : 0;
          runEvents.next(plain, entities, round <= 2).forEach(this::runEvent);
        }
      } catch (AssertionError difference) {
        differences.add(request.call() + ": " + difference.getMessage());
        return request;
      }
    }
    return null;
  }

  private void runEvent(Transaction event) {
    try {
      run(event, Expectation.AGREES);
    } catch (AssertionError difference) {
      throw new AssertionError(
          "after it, " + event.name() + ": " + difference.getMessage(), difference);
    }
  }

  private void run(Transaction transaction, Expectation expectation) {
    if (expectation == Expectation.EXCEEDS) {
      if (coverage == LimitCoverage.FULL) {
        requireLimit(runCompiled(transaction, nextFacts(Limits.DEFAULT), WITHOUT_REWINDS));
      }
      requireLimit(runCompiled(transaction, nextFacts(REDUCED), compiled.keySet()));
    } else if (random.nextInt(3) != 0 || !runWithin(tightLimits(), transaction, expectation)) {
      runWithin(Limits.DEFAULT, transaction, expectation);
    }
    Map<String, String> expected = plain.state();
    entities = expected.keySet();
    compiled.forEach(
        (mode, testkit) -> {
          Map<String, String> actual = guarded(mode, testkit::state);
          StateText.difference(expected, actual)
              .ifPresent(difference -> require(false, mode + " has another " + difference));
        });
  }

  /**
   * One limit is so low that it may strike anywhere, and must strike all modes at the same point.
   */
  private Limits tightLimits() {
    Limits roomy = Limits.DEFAULT;
    int kind = random.nextInt(4);
    return new Limits(
        kind == 0 ? random.nextInt(1, 20) : roomy.calls(),
        kind == 1 ? random.nextInt(1, 6) : roomy.depth(),
        kind == 2 ? random.nextInt(1, 20) : roomy.loopTurns(),
        kind == 3 ? random.nextInt(1, 2_000) : roomy.allocatedBytes(),
        roomy.valueBytes());
  }

  /** Returns false if limits below the default ones ended it. */
  private boolean runWithin(Limits limits, Transaction transaction, Expectation expectation) {
    Facts facts = nextFacts(limits);
    Reply actual = runCompiled(transaction, facts, compiled.keySet());
    if (!limits.equals(Limits.DEFAULT) && LIMIT_EXCEEDED.equals(actual.errorType())) {
      return false;
    }
    if (expectation == Expectation.FORBIDDEN) {
      require(
          UNSUPPORTED.equals(actual.errorType()), "expected to be unsupported, but it " + actual);
    } else if (expectation == Expectation.OPEN) {
      require(actual.committed(), "expected a commit, but it " + actual);
      transaction.runOn(plain, facts);
    } else if (expectation != Expectation.SHARES || !UNSUPPORTED.equals(actual.errorType())) {
      progress.accept(transaction.name() + " uncompiled");
      Reply expected = transaction.runOn(plain, facts);
      require(
          expected.agreesWith(actual),
          "\n  plain    %.2000s\n  compiled %.2000s".formatted(expected, actual));
      require(
          expectation != (expected.committed() ? Expectation.ABORTS : Expectation.COMMITS),
          "the case is wrong: uncompiled, it " + expected);
    }
    return true;
  }

  private Reply runCompiled(Transaction transaction, Facts facts, Set<Mode> modes) {
    Map<Mode, Reply> replies = new EnumMap<>(Mode.class);
    for (Mode mode : modes) {
      progress.accept(transaction.name() + " in " + mode);
      replies.put(mode, guarded(mode, () -> transaction.runOn(compiled.get(mode), facts)));
    }
    Reply reply = replies.get(Mode.LOCAL);
    if (!replies.values().stream().allMatch(reply::equals)) {
      throw new AssertionError(
          replies.entrySet().stream()
              .map(entry -> "\n  %-8s %.1000s".formatted(entry.getKey(), entry.getValue()))
              .collect(Collectors.joining("", "the modes disagree under " + facts.limits(), "")));
    }
    count(reply, compiled.get(Mode.REMOTE).messageBytes().getCount());
    return reply;
  }

  private void count(Reply reply, long messages) {
    int commit = reply.committed() ? 1 : 0;
    int limit = LIMIT_EXCEEDED.equals(reply.errorType()) ? 1 : 0;
    int unsupported = UNSUPPORTED.equals(reply.errorType()) ? 1 : 0;
    counts =
        counts.plus(
            new Counts(commit, 1 - commit - limit - unsupported, limit, unsupported, 0, messages));
  }

  private Facts nextFacts(Limits limits) {
    position++;
    return new Facts(position, FIRST_TIME_MILLIS + 7 * position + skippedMillis, 11, 13, limits);
  }

  private static <T> T guarded(Mode mode, Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException | Error crash) {
      throw new AssertionError("in " + mode + ": " + describe(crash), crash);
    }
  }

  private static String describe(Throwable crash) {
    if (crash instanceof AssertionError) {
      return crash.getMessage();
    }
    StringWriter trace = new StringWriter();
    crash.printStackTrace(new PrintWriter(trace));
    return trace
        .toString()
        .lines()
        .filter(line -> !line.contains("baton.conformance."))
        .limit(24)
        .collect(Collectors.joining("\n"));
  }

  private static void requireLimit(Reply reply) {
    require(
        LIMIT_EXCEEDED.equals(reply.errorType()),
        "expected to exceed a limit, but it %.300s".formatted(reply));
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new AssertionError(otherwise);
    }
  }
}
