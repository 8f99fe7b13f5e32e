package io.cleave.server.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * The body of a request to remove a family's declaration. Its topics stay.
 *
 * @param confirm whether the caller accepts that their records are deleted sooner
 */
public record FamilyRemoval(
        String prefix,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean confirm) {}
