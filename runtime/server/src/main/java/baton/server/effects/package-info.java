/** Posts effects to their receivers over HTTP. */
package baton.server.effects;
