/** Decides whether the frame of a split travels in the message or parks on its worker. */
package baton.compiler.route;
