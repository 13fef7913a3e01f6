#pragma once

#include <vector>

#include "base/system/file.h"
#include "net/host_port.h"

namespace ferry {

// Whether a server could start there now.
bool can_listen_on(const HostPort& address);
// A loopback port in the ephemeral range that was free a moment ago. Throws Failure.
HostPort spare_address(const std::string& host = "127.0.0.1");
// A random address of 127.0.0.0/8, all of which is loopback. No other program is likely to want it.
std::string own_loopback_host();

// Loopback ports below the ephemeral range, in aligned blocks. While this lives, no other
// PortBlocks on the machine gets the same. After that, a block is passed over as long as any of its
// ports is in use, so the port of a process that has died is still there for its restart.
class PortBlocks {
 public:
  // Takes those of `preferred` that are free, in their places. Throws Failure.
  PortBlocks(size_t port_count, const std::vector<uint16_t>& preferred);

  const std::vector<uint16_t>& blocks() const { return blocks_; }
  uint16_t port(size_t index) const;

 private:
  bool try_to_take(uint16_t block);

  std::vector<uint16_t> blocks_;  // The first port of each.
  std::vector<File> claims_;
};

}  // namespace ferry
