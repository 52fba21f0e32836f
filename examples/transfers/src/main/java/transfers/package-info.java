/** Transfers between accounts, with methods and again with getters and setters. */
package transfers;
