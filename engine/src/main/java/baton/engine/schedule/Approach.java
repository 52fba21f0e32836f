package baton.engine.schedule;

/**
 * How one prefix is to be run, from what earlier ones taught. It is the same on every worker.
 *
 * @param expectedLastRound in which to offer the outcomes, or {@link Finale#UNKNOWN}
 * @param lendsCopies whether huddles may have copies of objects that the guess only read
 */
record Approach(
    PolicyChooser.Choice choice, Guess guess, int expectedLastRound, boolean lendsCopies) {}
