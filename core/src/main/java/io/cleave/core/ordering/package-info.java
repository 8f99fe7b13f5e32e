/**
 * Keeps a change that its client has given up from undoing later ones. Each topic and group has a {@link
 * io.cleave.core.ordering.ChangeRecord}, and {@link io.cleave.core.ordering.LateRule} judges an {@link
 * io.cleave.core.ordering.Attempt} by it. {@code docs/internals/late-requests.md} has an example.
 */
package io.cleave.core.ordering;
