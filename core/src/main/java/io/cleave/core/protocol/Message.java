package io.cleave.core.protocol;

/** What processes send each other. Any message may be lost, delayed, repeated or reordered. */
public sealed interface Message
        permits Control, Gossip, Handover, Directory, Records, Relayed, Quotas, Carried, Fed, Transacted, Passed {}
