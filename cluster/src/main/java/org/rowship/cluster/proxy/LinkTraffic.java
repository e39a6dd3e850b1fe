package org.rowship.cluster.proxy;

/** The bytes that one link has delivered since the proxy started, including TLS overhead. */
public record LinkTraffic(long upByteCount, long downByteCount) {
  public long sumByteCounts() {
    return upByteCount + downByteCount;
  }
}
