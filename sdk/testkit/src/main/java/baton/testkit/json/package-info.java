/**
 * The contract's JSON forms, by reflection. This shares no code with the forms that compiled
 * programs use, so that each checks the other.
 */
package baton.testkit.json;
