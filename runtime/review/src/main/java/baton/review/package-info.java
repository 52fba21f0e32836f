/**
 * The review of a deploy, which decides whether new code can go on with what earlier code stored.
 * {@link baton.review.Compatibility} is the way in.
 */
package baton.review;
