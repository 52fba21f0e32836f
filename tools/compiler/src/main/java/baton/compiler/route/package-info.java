/**
 * Decides whether the frame of a split travels in the message or parks on its worker.
 *
 * <p>A frame that travels costs one hop for each call. One that parks costs two, but its aliases
 * and iterators just work. A tail call leaves no frame.
 */
package baton.compiler.route;
