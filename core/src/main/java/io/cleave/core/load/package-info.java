/** The one measure of load. {@link io.cleave.core.load.Load} has its parts and their weights. */
package io.cleave.core.load;
