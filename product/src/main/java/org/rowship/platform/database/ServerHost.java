package org.rowship.platform.database;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.sql.Connection;
import java.sql.SQLException;

/** Where a database server runs. */
public final class ServerHost {
  private ServerHost() {}

  /** The server's and the client's address can differ on one host, as with 127.0.1.1. */
  public static boolean isLocal(Connection connection) throws SQLException {
    InetAddress address =
        InetAddresses.forString(
            Sql.queryString(connection, "SELECT coalesce(host(inet_server_addr()), '127.0.0.1')"));
    try {
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (SocketException e) {
      throw new SQLException("cannot list the network interfaces of this host", e);
    }
  }
}
