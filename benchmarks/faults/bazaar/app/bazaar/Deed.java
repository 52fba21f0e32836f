package bazaar;

import baton.Entity;
import baton.Workflow;

/** Created under contended keys, by a constructor that itself makes a remote call. */
public final class Deed extends Entity {
  private final Trader owner;
  private final Deed previous;
  private final long mark;
  private String notes = "";

  Deed(String key, Trader owner, Deed previous) throws Trader.Broke {
    super(key);
    this.owner = owner;
    this.previous = previous;
    mark = owner.change(0);
  }

  @Workflow
  public String provenance(int depth) {
    String older = depth > 0 && previous != null ? previous.provenance(depth - 1) : "";
    return owner.key() + ":" + mark + ":" + notes.hashCode() + " " + older;
  }

  /** Makes a few stored objects large. */
  @Workflow
  public int annotate(String word, int times) {
    notes = notes.hashCode() + word.repeat(times);
    return notes.hashCode();
  }
}
