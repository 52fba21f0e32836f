package samples;

/** Every application has a schema of this name, so this one gets its full name. */
public record Error(long code) {}
