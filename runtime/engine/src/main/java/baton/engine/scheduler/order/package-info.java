/**
 * The one actor that gives out positions and times.
 *
 * <p>{@code PositionSequencer} never sees a request. It also begins the epoch of each snapshot.
 */
package baton.engine.scheduler.order;
