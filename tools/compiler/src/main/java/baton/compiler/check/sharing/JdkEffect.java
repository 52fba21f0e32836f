package baton.compiler.check.sharing;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.MemberTable;
import baton.compiler.check.reach.CallTarget;
import java.util.List;
import java.util.Locale;

/** A line of effects.txt. {@code changedOperand} is -1 if the method changes none. */
public record JdkEffect(int changedOperand, Returns returns) {
  public enum Returns {
    VIEW,
    ELEMENT,
    IMMUTABLE,
    UNKNOWN
  }

  private static final String CHANGES = "changes=";
  private static final MemberTable<JdkEffect> EFFECTS =
      new MemberTable<>(JdkEffect.class, "effects.txt", JdkEffect::parse);

  public static JdkEffect of(CallTarget call, Hierarchy hierarchy) {
    return EFFECTS
        .find(hierarchy.supertypes(call.owner()), call.name(), call.descriptor())
        .orElse(new JdkEffect(-1, Returns.UNKNOWN));
  }

  private static JdkEffect parse(String text) {
    int changed = -1;
    Returns returns = Returns.UNKNOWN;
    for (String word : List.of(text.split("\\s+"))) {
      if (word.startsWith(CHANGES)) {
        changed = Integer.parseInt(word.substring(CHANGES.length()));
      } else if (!word.isEmpty()) {
        returns = Returns.valueOf(word.toUpperCase(Locale.ROOT));
      }
    }
    return new JdkEffect(changed, returns);
  }
}
