/** Invitations, certificates, and the schema that a joining office receives. */
package org.rowship.coordination.enrolment;
