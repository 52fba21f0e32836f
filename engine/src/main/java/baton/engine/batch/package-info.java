/** What goes into a batch and what comes out of it. */
package baton.engine.batch;
