/** A payroll, which makes hundreds of remote calls in a loop that builds a list. */
package loops;
