/**
 * Loads a compiled jar and runs its steps. {@link baton.steps.run.Programs} is the way in; the
 * other public types are here for generated code.
 */
package baton.steps.run;
