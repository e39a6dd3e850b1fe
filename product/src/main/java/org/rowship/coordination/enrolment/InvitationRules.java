package org.rowship.coordination.enrolment;

import java.time.Duration;
import java.util.Objects;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.OfficeSettings;

/** Decides which invitations are valid. A refusal is an {@link IllegalArgumentException}. */
public final class InvitationRules {
  private static final Duration MAX_LIFETIME = Duration.ofDays(30);

  private InvitationRules() {}

  public static void checkLifetime(Duration lifetime) {
    if (lifetime.compareTo(Duration.ofSeconds(1)) < 0 || lifetime.compareTo(MAX_LIFETIME) > 0) {
      throw new IllegalArgumentException(
          "--expires-in must be from 1s to " + MAX_LIFETIME.toDays() + "d");
    }
  }

  /** Returns the member of {@code topology} that {@code request} names, or the office to add. */
  public static Office resolveOffice(InvitationRequest request, Topology topology) {
    Office existing = topology.findOffice(request.officeName());
    return existing == null
        ? describeNewOffice(request, topology)
        : checkExistingOffice(existing, request, topology);
  }

  public static String requireParentAddress(Office office, Topology topology) {
    Office parent = Registrar.checkActive(topology.findOffice(office.parentId()), "the parent");
    if (parent.address() == null) {
      throw new IllegalArgumentException("the parent " + parent.name() + " has no address to dial");
    }
    return parent.address();
  }

  private static Office checkExistingOffice(
      Office office, InvitationRequest request, Topology topology) {
    Registrar.checkActive(office, office.name());
    if (office.parentId() == Office.NONE) {
      throw new IllegalArgumentException(
          "the head office is rebuilt with 'rowship join --ca', not by invitation");
    }
    String parentName = topology.getName(office.parentId());
    if ((request.id() != null && request.id() != office.id())
        || (request.parentName() != null && !request.parentName().equals(parentName))
        || (request.address() != null && !request.address().equals(office.address()))) {
      throw new IllegalArgumentException(
          "%s exists with ID %d, parent %s and address %s; an invitation changes none of them"
              .formatted(
                  office.name(),
                  office.id(),
                  parentName,
                  Objects.toString(office.address(), "none")));
    } else if (request.subscription() != null
        && !request.subscription().equals(office.subscription())) {
      throw new IllegalArgumentException(
          "%s has the subscription %s, which never changes; invite a new office with another ID, and retire this one"
              .formatted(office.name(), office.subscription()));
    }
    return office;
  }

  private static Office describeNewOffice(InvitationRequest request, Topology topology) {
    Integer id = request.id();
    if (id == null || request.parentName() == null) {
      throw new IllegalArgumentException(
          "there is no office '" + request.officeName() + "'; to add it, pass --id and --parent");
    } else if (id < 1 || id > Office.MAX_ID) {
      throw new IllegalArgumentException(
          "--id must be from 1 to " + Office.MAX_ID + ", but is " + id);
    } else if (topology.findOffice(id) != null) {
      throw new IllegalArgumentException(
          "the ID " + id + " belongs to " + topology.getName(id) + "; IDs are never reused");
    }
    Office.checkName(request.officeName());
    Office parent =
        Registrar.checkActive(topology.findOffice(request.parentName()), request.parentName());
    FallbackRules.checkParent(topology, parent);
    String address =
        request.address() == null
            ? null
            : OfficeSettings.parseAddress(request.address()).toString();

    return new Office(
        id,
        request.officeName(),
        parent.id(),
        address,
        false,
        Objects.requireNonNullElse(request.subscription(), Subscription.NONE));
  }
}
