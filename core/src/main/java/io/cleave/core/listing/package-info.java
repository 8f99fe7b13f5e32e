/**
 * Lists topics' names, which no single process knows. {@code Lister} runs a {@code PageScan} for each {@code ListQuery}.
 * The sweep asks the owners for slices of the ring, and joins the slices into a {@code ListPage} with no gap.
 * {@code GroupListDuty} says which node gives a list of groups.
 */
package io.cleave.core.listing;
