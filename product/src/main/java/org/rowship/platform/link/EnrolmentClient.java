package org.rowship.platform.link;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLSocket;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;

/** An invited office's end of its connection to the parent. */
public final class EnrolmentClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 20_000;

  private EnrolmentClient() {}

  /**
   * Sends {@code request} to office {@code parentId} at {@code address}, and returns the response.
   */
  public static byte[] sendRequest(
      OfficeCredentials invitation, HostAndPort address, int parentId, byte[] request)
      throws IOException {
    byte type;
    byte[] payload;
    try (SSLSocket socket =
        (SSLSocket) invitation.createSslContext().getSocketFactory().createSocket()) {
      socket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_TIMEOUT_MILLIS);
      socket.setSoTimeout((int) Connection.HANDSHAKE_TIMEOUT.toMillis());
      socket.startHandshake();
      int certifiedId =
          Certificates.getOfficeId(Certificates.getPeerCertificate(socket.getSession()));
      if (certifiedId != parentId) {
        throw new IOException(
            "it is served by office " + certifiedId + ", expected office " + parentId);
      }
      socket.getOutputStream().write(ByteBufUtil.getBytes(Frames.encodeEnrolment(request)));
      DataInputStream input = new DataInputStream(socket.getInputStream());
      int payloadLength = input.readInt() - 1;
      if (payloadLength < 0 || payloadLength > Link.MAX_FRAME_BYTES) {
        throw new IOException("malformed frame length " + payloadLength);
      }
      type = input.readByte();
      payload = new byte[payloadLength];
      input.readFully(payload);
    } catch (IOException e) {
      throw new IOException(
          "cannot enrol at the parent's address %s: %s%s"
              .formatted(
                  address,
                  Connection.describeFailure(e),
                  e instanceof ConnectException
                      ? "; start the parent's agent, and run join again"
                      : ""),
          e);
    }
    if (type != Frames.DATA) {
      throw new IOException(
          "enrolment failed: " + Frames.decodeClose(type, Unpooled.wrappedBuffer(payload)).text());
    }
    return payload;
  }
}
