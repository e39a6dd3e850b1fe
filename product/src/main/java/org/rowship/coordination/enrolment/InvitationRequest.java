package org.rowship.coordination.enrolment;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.routing.Endpoint;

/**
 * Asks for an invitation. A new office also has {@code id}, {@code parentName} and maybe {@code
 * address} and {@code subscription}.
 */
public record InvitationRequest(
    String officeName,
    @Nullable Integer id,
    @Nullable String parentName,
    @Nullable String address,
    Duration lifetime,
    @Nullable Subscription subscription) {
  public static final Endpoint<InvitationRequest, Invitation> ENDPOINT =
      new Endpoint<>("enrolment/invite", InvitationRequest.class, Invitation.class);
}
