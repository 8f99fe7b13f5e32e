package io.cleave.server.admin.api;

import java.util.List;

/**
 * The cluster's retention, or what a dry run would make it.
 *
 * @param maxBytes how much disk each node may use for records; 0 is no limit
 * @param reclaimAfterMs as an operator has set it, or 0
 * @param reclaimAgeMs the age at which dead bytes are reclaimed at present
 * @param keptBytes about how many live bytes are in topics whose records outlive that age, each counted once
 * @param objectStore whether nodes move old records to one
 * @param deletes for a dry run that would need confirming, what would be deleted, in plain words. Otherwise empty
 */
public record RetentionView(
        long ageMs,
        long maxBytes,
        long reclaimAfterMs,
        long reclaimAgeMs,
        long keptBytes,
        boolean objectStore,
        List<String> deletes) {}
