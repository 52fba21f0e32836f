/** Makes exceptions cheap to throw, and the same whether they were thrown here or copied. */
package baton.compiler.exceptions;
