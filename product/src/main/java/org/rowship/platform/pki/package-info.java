/** The network's certificate authority and the offices' TLS credentials. */
package org.rowship.platform.pki;
