package io.cleave.server.admin.api;

/** One write to the table: who changed what, when, and under which fence. */
public record CommitView(long version, long ringVersion, long fence, long atMs, String who, String why, int changes) {}
