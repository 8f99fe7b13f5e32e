/**
 * Reading a log. {@code EntryReader} asks for one entry or record, and knows what to do when that goes wrong.
 * {@code BulkReader} asks for hundreds of records at once. {@code DurableProbe} finds how far an heir may read ahead in
 * a log that is still open. {@code ReadRehearsal} warms this code up.
 */
package io.cleave.server.log.read;
