package io.cleave.core.ring;

/**
 * Where clients send a range's traffic.
 *
 * @param node the owner's id, or -1 while a new cluster hasn't dealt this range out yet
 * @param epoch the ring version that last changed this route
 */
public record Route(HashRange range, int node, long epoch) {}
