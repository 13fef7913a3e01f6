#pragma once

#include <asio.hpp>

#include "net/name_cache.h"
#include "net/transport.h"
#include "runtime/asio_runtime.h"

namespace ferry {

// Transport::probe over TCP: it opens connections to the port, and closes them unused.
class PortProber {
 public:
  PortProber(AsioRuntime& runtime, NameCache& names) : runtime_(runtime), names_(names) {}

  void probe(const Address& to, std::function<void(bool)> done);

 private:
  struct Probe;

  void connect(const std::shared_ptr<Probe>& probe, const NameCache::Endpoints& endpoints);

  AsioRuntime& runtime_;
  NameCache& names_;
  Lifetime lifetime_;
};

}  // namespace ferry
