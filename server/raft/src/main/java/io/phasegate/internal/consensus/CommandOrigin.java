package io.phasegate.internal.consensus;

/** The sender of a command. An overloaded group is shared by service, and then by session. */
public record CommandOrigin(int serviceId, long sessionId) {
  /** The origin of the commands that no session sends. */
  public static final CommandOrigin NONE = new CommandOrigin(0, 0);
}
