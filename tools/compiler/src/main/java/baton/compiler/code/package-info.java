/** Tools that the stages share, for analysing and writing bytecode. */
package baton.compiler.code;
