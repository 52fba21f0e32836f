/**
 * Differential testing of a deploy. It runs generated calls in memory under the old code, under the
 * new, and across the switch, and so needs to understand neither version.
 */
package baton.review.differential;
