package io.cleave.server.log.builtin.bookie;

record EntryKey(long ledgerId, long entry) {}
