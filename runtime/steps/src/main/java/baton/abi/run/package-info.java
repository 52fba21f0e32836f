/**
 * Runs a compiled application's steps. {@code baton.steps.run.Programs} is the way in. A
 * <em>visit</em> is what one transaction does on one worker between two messages, and {@code
 * StepRunner} has its loop.
 *
 * <ul>
 *   <li>Compiled code calls {@link baton.abi.run.Execution}, {@code Entities}, {@code Requests} and
 *       the other public classes here, and extends {@link baton.abi.run.Frame}.
 *   <li>A transaction goes through {@code EntryFrame}, {@code WorkflowCallFrame}, the application's
 *       own frames with a {@code BoundaryFrame} between entities, {@code OutcomeFrame} and {@code
 *       Completion}.
 *   <li>At a remote call, {@code Messages} sends the frames that {@code FrameMobility} admits, and
 *       leaves the others in {@code ParkedFrames}. A {@code Fiber} holds those that could not be
 *       split.
 * </ul>
 */
package baton.abi.run;
