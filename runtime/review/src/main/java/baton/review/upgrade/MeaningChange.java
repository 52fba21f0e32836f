package baton.review.upgrade;

import baton.abi.codec.StoredClasses;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A migration after which a value may mean something else, as a number does in another unit. Any
 * method may pass such a value on, so whatever holds an older value must be moved, or have the
 * author's word that its meaning stands.
 *
 * @param name of the migrated class, as people know it
 * @param number of the migration
 * @param isEarlier whether an earlier deploy brought it, and not the one under review
 * @param fields the names of those that the migration may read or change
 */
public record MeaningChange(String name, int number, boolean isEarlier, Set<String> fields) {
  /** Those that the deploy from one version to the other brings. */
  public static List<MeaningChange> between(Version present, Version next) {
    ClassMapping mapping = new ClassMapping(present.codecs(), next.codecs());
    List<Class<?>> changedEnums = new EnumChanges(mapping).changedEnums();
    List<MeaningChange> changes = new ArrayList<>();
    for (Class<?> type : present.codecs().classes()) {
      if (mapping.successor(type) instanceof Class<?> successor
          && StoredClasses.versionOf(successor) > StoredClasses.versionOf(type)) {
        String name = DeployChanges.nameFor(successor);
        int number = StoredClasses.versionOf(successor);
        if (changedEnums.contains(type)) {
          changes.add(new MeaningChange(name, number, false, Set.of()));
        }
        next.migrations().stream()
            .filter(each -> each.className().equals(successor.getName()) && each.changesMeaning())
            .filter(each -> each.number() == number)
            .forEach(each -> changes.add(new MeaningChange(name, number, false, each.fields())));
      }
    }
    return changes;
  }

  public boolean isWaivedBy(AcceptedLosses consent) {
    return consent.allowsDropping(flag()) || consent.allowsDropping(plainFlag() + number);
  }

  /** The plain flag speaks only of its own deploy's migration, so an earlier one has a number. */
  private String flag() {
    return isEarlier ? plainFlag() + number : plainFlag();
  }

  private String plainFlag() {
    return name + ".oldMeaning";
  }

  /** Such as {@code Account and Invoice}. */
  public static String namesOf(Collection<MeaningChange> changes) {
    return changes.stream()
        .map(MeaningChange::name)
        .distinct()
        .collect(Collectors.joining(" and "));
  }

  /** The flags that give the author's word for all of them. */
  public static String flagsFor(Collection<MeaningChange> changes) {
    return changes.stream()
        .map(each -> "--drop " + each.flag())
        .distinct()
        .collect(Collectors.joining(" "));
  }

  public void write(ByteWriter out) {
    CodeGraph.writeNames(out.writeString(name).writeUnsigned(number), fields);
  }

  /** As a later deploy sees it. */
  public static MeaningChange read(ByteReader in) {
    return new MeaningChange(
        in.readString(), in.readBelow(Integer.MAX_VALUE), true, CodeGraph.readNames(in));
  }
}
