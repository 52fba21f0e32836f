package baton.benchmarks.bench;

import baton.benchmarks.report.FaultSpan;
import baton.command.UsageException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The one fault of a measured run, and its second. Some have no victim, and only a flood a rate.
 */
record BenchFault(Harm harm, Victim victim, int floodRate, int second) {
  enum Harm {
    /** The process dies, and its disk with it. */
    KILL,
    FREEZE,
    /** The process is stopped again and again, as {@link Noise} says. */
    NOISE,
    /** The process is told to stop, and hands its work over first. */
    LEAVE,
    /** A worker that has left before the run is started again. */
    JOIN,
    /** The application is deployed again, with one more class. */
    DEPLOY,
    /** The rate rises for {@link #FLOOD_SECONDS}, by the buyers of a {@link FloodLoad}. */
    FLOOD,
    /** Somebody else causes it, as on other hosts. Only the recovery is measured. */
    OUTSIDE
  }

  enum Victim {
    /** The worker that hosts the hottest key. */
    HOT,
    LEADER,
    /** One that is neither of those, if there is any. */
    WORKER,
    LOG
  }

  static final int FLOOD_SECONDS = 5;

  private static final Pattern FORM =
      Pattern.compile(
          "(?:(KILL|FREEZE|NOISE|LEAVE):(HOT|LEADER|WORKER|LOG)|(JOIN|DEPLOY|OUTSIDE)|FLOOD:(\\d{1,8}))@(\\d{1,6})");

  static BenchFault parse(String text) {
    Matcher parts = FORM.matcher(text.toUpperCase(Locale.ROOT));
    if (!parts.matches()) {
      throw new UsageException(
          "A fault looks like kill:hot@20, noise:log@20, flood:1500000@20, deploy@20 or none.");
    }
    int second = Integer.parseInt(parts.group(5));
    if (parts.group(4) != null) {
      return new BenchFault(Harm.FLOOD, null, Integer.parseInt(parts.group(4)), second);
    }
    return parts.group(1) == null
        ? new BenchFault(Harm.valueOf(parts.group(3)), null, 0, second)
        : new BenchFault(Harm.valueOf(parts.group(1)), Victim.valueOf(parts.group(2)), 0, second);
  }

  FaultSpan.Kind kind() {
    return switch (harm) {
      case KILL, FREEZE, OUTSIDE -> FaultSpan.Kind.SUDDEN;
      case LEAVE, JOIN, DEPLOY -> FaultSpan.Kind.PLANNED;
      case NOISE -> FaultSpan.Kind.NOISE;
      case FLOOD -> FaultSpan.Kind.FLOOD;
    };
  }

  boolean isFlood() {
    return harm == Harm.FLOOD;
  }
}
