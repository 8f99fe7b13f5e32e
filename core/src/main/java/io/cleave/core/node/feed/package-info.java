/** Copies the records of a family's members into its feed. {@code docs/internals/feeds.md} has the steps. */
package io.cleave.core.node.feed;
