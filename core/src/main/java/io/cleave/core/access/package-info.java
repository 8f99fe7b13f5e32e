/**
 * Tokens as the table holds them, what each lets its holder do, and when a login counts. A credential that the server has checked is a
 * {@link io.cleave.core.access.Proof}, {@link io.cleave.core.access.ValidTokens} leads from that to a token, and
 * {@link io.cleave.core.access.Admissions} ends its connections when the token changes.
 */
package io.cleave.core.access;
