/**
 * Hides planned moves from stock clients' appends. A former owner passes them on until the client finds the new leader by itself, and
 * that one lets the former owners finish before it stores the client's first direct batch.
 *
 * <p>Read {@link io.cleave.core.passing.Lane} first, which is one connection's side of both. {@link io.cleave.core.passing.Passing} joins a
 * node's lanes to its table and its peers.
 */
package io.cleave.core.passing;
