#pragma once

#include <string>

namespace ferry {

// Has a socket get back to full speed soon after a spell of lost packets. Call it before the socket
// connects or listens. See journal/packets-and-windows.md.
void recover_quickly(int socket);

// It has none while the peer's window is closed, however much waits to be sent.
bool has_packets_in_flight(int socket);

// What the kernel knows of why a connection may be slow, for the log.
std::string describe_connection(int socket);

}  // namespace ferry
