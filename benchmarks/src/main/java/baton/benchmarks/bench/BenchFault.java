package baton.benchmarks.bench;

import baton.command.UsageException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The one fault of a measured run, and its second. Some have no victim. */
record BenchFault(Harm harm, Victim victim, int second) {
  enum Harm {
    /** The process dies, and its disk with it. */
    KILL,
    FREEZE,
    /** The process is told to stop, and hands its work over first. */
    LEAVE,
    /** A worker that has left before the run is started again. */
    JOIN,
    /** The application is deployed again, with one more class. */
    DEPLOY,
    /** Somebody else causes it, as on other hosts. Only the recovery is measured. */
    OUTSIDE
  }

  enum Victim {
    /** The worker that owns the hottest key. */
    HOT,
    LEADER,
    WORKER,
    LOG
  }

  private static final Pattern FORM =
      Pattern.compile(
          "(?:(KILL|FREEZE|LEAVE):(HOT|LEADER|WORKER|LOG)|(JOIN|DEPLOY|OUTSIDE))@(\\d{1,6})");

  static BenchFault parse(String text) {
    Matcher parts = FORM.matcher(text.toUpperCase(Locale.ROOT));
    if (!parts.matches()) {
      throw new UsageException("A fault looks like kill:hot@20, freeze:log@20 or outside@20.");
    }
    int second = Integer.parseInt(parts.group(4));
    return parts.group(1) == null
        ? new BenchFault(Harm.valueOf(parts.group(3)), null, second)
        : new BenchFault(Harm.valueOf(parts.group(1)), Victim.valueOf(parts.group(2)), second);
  }
}
