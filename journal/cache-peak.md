# The cache at 250,000 writes a second

## Problem

`cache-peak` fell seconds behind once the new release ran. The suspects were two lower I/O thread counts.

## Cause

A write's second round carries the first token of each replica, so that it does not revoke the tokens of the writes that it overlaps.
The round starts after two replies, so it had no token for the third replica, and revoked every token there. Under a backlog each
client has another slowest replica, so the writes of a hot key starved, and their further rounds added to the backlog.
