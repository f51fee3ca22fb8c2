package io.phasegate.core.config;

/** A TCP endpoint. */
public record Address(String host, int port) {
  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String portText = text.substring(separatorIndex + 1).strip();
    if (separatorIndex < 1
        || !portText.matches("[0-9]{1,5}")
        || Integer.parseInt(portText) > 65535) {
      throw new IllegalArgumentException(
          "address=\"" + text + "\" must be host:port with a port of at most 65535");
    }
    return new Address(text.substring(0, separatorIndex).strip(), Integer.parseInt(portText));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
