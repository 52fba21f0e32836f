package baton.cli.remote;

import baton.review.upgrade.AcceptedLosses;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** The flags that let a deploy go ahead where its review would refuse. */
public final class ConsentOptions {
  @Option(
      names = "--drop",
      split = ",",
      paramLabel = "CLASS.FIELD",
      description = "Lose the stored values of this removed field for good.")
  List<String> dropped = new ArrayList<>();

  @Option(
      names = "--drop-wait",
      paramLabel = "CLASS.NAME",
      description = "Cancel by force every run that is stored at this wait.")
  List<String> droppedWaits = new ArrayList<>();

  @Option(
      names = "--edited",
      description =
          "Replace code that an earlier Baton compiled, although APP has other class files.")
  boolean isEdited;

  public AcceptedLosses acceptedLosses() {
    return new AcceptedLosses(Set.copyOf(dropped), isEdited, Set.copyOf(droppedWaits));
  }
}
