/**
 * Runs a compiled application's steps. {@link baton.steps.run.Programs} is the way in, and {@code
 * StepRunner} has the loop of one visit.
 *
 * <ul>
 *   <li>Compiled code calls {@link baton.steps.run.Execution}, {@code Entities}, {@code Requests}
 *       and {@code JvmExceptions}, and extends {@link baton.steps.run.Frame}. Jars in the log name
 *       these, so they cannot move.
 *   <li>A transaction goes through {@code Entry}, {@code Arrival}, the application's own frames
 *       with a {@code Boundary} between entities, {@code Finish} and {@code Closing}.
 *   <li>At a remote call, {@code Messages} sends the frames that {@code Luggage} admits, and leaves
 *       the others in {@code ParkedFrames}. A {@code Fiber} holds those that could not be split.
 * </ul>
 */
package baton.steps.run;
