#pragma once

#include <asio.hpp>

#include "net/transport.h"
#include "runtime/asio_runtime.h"

namespace ferry {

// Transport::probe over TCP: it opens connections to the port, and closes them unused.
class PortProber {
 public:
  explicit PortProber(AsioRuntime& runtime) : runtime_(runtime), resolver_(runtime.loop()) {}

  void probe(const Address& to, std::function<void(bool)> done);

 private:
  struct Probe;

  void connect(const std::shared_ptr<Probe>& probe,
               const asio::ip::tcp::resolver::results_type& endpoints);

  AsioRuntime& runtime_;
  asio::ip::tcp::resolver resolver_;
  Lifetime lifetime_;
};

}  // namespace ferry
