/**
 * Decides before a deploy whether the new version of an application can read all that an old one
 * may have stored. {@link baton.review.upgrade.Upgrade} gives the reasons why not, and {@link
 * baton.review.upgrade.DeployChanges} says what the deploy does. The reading itself is done by
 * {@code baton.abi.codec}, one entity at a time, when each is next used.
 */
package baton.review.upgrade;
