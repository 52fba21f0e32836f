/** The one actor that gives out positions and times. */
package baton.engine.scheduler.order;
