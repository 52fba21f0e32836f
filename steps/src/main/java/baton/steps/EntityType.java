package baton.steps;

/**
 * A concrete entity class. The number means something only within one program, so messages use it
 * and storage uses the simple class name.
 */
public record EntityType(int number, String name) {}
