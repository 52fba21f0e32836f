/**
 * Makes random applications from the grammar and the skeleton in the resources' {@code random/}.
 * They have few entities, and their keys and aborts depend on what they read, so requests conflict.
 * Those of RandomPrograms keep the contract's rules in any order of their requests, and those of
 * SharingPrograms do not.
 */
package baton.conformance.random;
