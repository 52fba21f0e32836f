/** The fault simulator, on compiled applications and with their uncompiled classes as the judge. */
package baton.conformance.faults;
