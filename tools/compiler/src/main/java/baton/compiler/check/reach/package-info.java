/**
 * What every check shares: which code a request or an initialiser can reach, and how a finding
 * becomes an error with the calls that lead to it.
 */
package baton.compiler.check.reach;
