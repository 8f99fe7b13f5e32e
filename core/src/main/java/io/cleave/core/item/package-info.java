/** What the ring holds: the kinds of item, their stored form, and a node's map of them. */
package io.cleave.core.item;
