/**
 * Reading a log. {@code EntryReader} asks for one entry or record, and knows what to do when that goes wrong.
 * {@code BulkReader} asks for thousands of records at once. {@code DurableProbe} finds how far an heir may read ahead in
 * a log that is still open. {@code ReadWarmup} warms this code up.
 */
package io.cleave.server.log.builtin.read;
