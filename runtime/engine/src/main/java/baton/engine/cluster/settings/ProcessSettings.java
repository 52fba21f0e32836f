package baton.engine.cluster.settings;

import baton.engine.settings.RangeCheck;
import baton.steps.Help;
import baton.steps.Range;

/** How a worker's process uses its threads and connections, and what it reports. */
public record ProcessSettings(
    @Help(
            "The most effects of one class that a worker has posted, and has no response to "
                + "yet.")
        @Range(min = 1, max = 1 << 14)
        int maxEffectsInFlight,
    @Help(
            "The most time that a worker leaves between peer messages, on average. It leaves less where they are cheap and it has time to spare. More saves processor time, and lengthens each wait. While a host cannot keep up, workers leave up to 600 whatever this says.")
        @Range(min = 0, max = 10_000)
        int frameMicros,
    @Help(
            "Whatever holds batches up for this long is counted, and named in the worker's "
                + "output.")
        @Range(min = 10)
        int delayMillis,
    @Help(
            "Replays calls that another JDK ran, even if the log's digests do not cover all that "
                + "they wrote. A stored value may then change.")
        boolean replayOnAnyJdk,
    @Help(
            "Goes on with a replay that differs before this position, which the message gives. "
                + "Every request is kept, but a reply or a stored value may change.")
        @Range(min = 0, max = 1L << 62)
        long acceptReplayBefore,
    @Help(
            "The longest that a quiet worker rehearses, after a start or a deploy, so that its code "
                + "is compiled before the load comes. Zero turns rehearsals off.")
        @Range(min = 0, max = 3_600)
        int rehearsalSeconds) {
  public static final ProcessSettings DEFAULT =
      new ProcessSettings(
          /* maxEffectsInFlight= */ 256,
          /* frameMicros= */ 250,
          /* delayMillis= */ 250,
          /* replayOnAnyJdk= */ false,
          /* acceptReplayBefore= */ 0,
          /* rehearsalSeconds= */ 75);

  public ProcessSettings {
    RangeCheck.require(
        ProcessSettings.class,
        maxEffectsInFlight,
        frameMicros,
        delayMillis,
        replayOnAnyJdk,
        acceptReplayBefore,
        rehearsalSeconds);
  }
}
