package baton.steps;

/**
 * One line that a workflow has logged. It is only to be written once its transaction counts.
 *
 * @param level INFO, WARN or ERROR
 */
public record LogLine(String level, String logger, String text) {}
