/** State and replies as JSON for other systems: the feed, exports, and pages of keys. */
package baton.server.feed;
