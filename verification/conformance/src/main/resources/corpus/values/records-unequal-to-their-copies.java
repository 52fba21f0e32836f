import baton.*;
import java.util.*;

/** A record's own equals may hold only through an identity test, its own or the JDK's. */
public class Main extends Boxes {
  record Reading(double value) {
    @Override
    public boolean equals(Object other) {
      if (this == other) {
        return true;
      }
      return other instanceof Reading that && value == that.value;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  record Pair(Reading reading) {}

  @Workflow
  public static List<Boolean> notANumber() {
    Reading reading = new Reading(Double.NaN);
    return List.of(
        reading.equals(reading),
        reading.equals(a().echo(reading)),
        reading.equals(new Reading(Double.NaN)),
        new HashSet<>(List.of(reading)).contains(b().echo(reading)),
        new Pair(reading).equals(c().echo(new Pair(reading))));
  }
}
