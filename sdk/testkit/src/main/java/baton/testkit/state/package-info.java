/** Looks inside entities by reflection, and writes what it finds as text that can be compared. */
package baton.testkit.state;
