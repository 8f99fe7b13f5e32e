/**
 * Where a kept topic's older records lie once they have been rewritten, and how they are read. Start at {@link
 * io.cleave.core.archive.Archive}. The package {@code rewrite} writes all this.
 */
package io.cleave.core.archive;
