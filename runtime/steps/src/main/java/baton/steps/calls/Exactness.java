package baton.steps.calls;

/**
 * What a client says of the objects whose fields a call's JSON has.
 *
 * @param isExact whether they exist already, so that each field must end as it is given
 * @param description the text of their {@link baton.description.Description}, or null
 * @param needsDescription whether they would arrive as something else without it
 */
public record Exactness(boolean isExact, String description, boolean needsDescription) {
  public static final Exactness NONE = new Exactness(false, null, false);

  /** Workers of 0.3 ignore a description, but refuse a call that has this for its "exact". */
  public static final String DESCRIBED = "described";

  /** Takes a call's "exact" and its "description". Either may be null. */
  public static Exactness of(String exact, String description) {
    boolean needsDescription = DESCRIBED.equals(exact);
    return new Exactness(needsDescription || "true".equals(exact), description, needsDescription);
  }
}
